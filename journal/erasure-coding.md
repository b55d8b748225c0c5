# Erasure coding

**Problem.** Three copies of a photo are 600 KB to send and write, and writing was the largest cost of a PUT.
Reed-Solomon 4+2 survives the same two losses with half the bytes and half the disks.

Setups are in `group-commit.md`. Reference, 10,000 photos/s:

| | Storage CPU, us | Gateway CPU, us | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| Three copies | 724-758 | 615-627 | 90-297 | 193-367 |
| **4+2** | 467-470 | 557-569 | 33-34 | 42-46 |

Copies saturate at that rate; 4+2 saturates between 14,000 and 18,000/s. The gateway also gains, because encoding costs less
than sending 300 KB more. The expected loss was latency, from waiting for six syncs instead of three. It is
1-2 ms at p50 (30.7 against 29.4 ms at 4,000/s, shared).

A GET makes four requests instead of one. At 12,000 Zipf GETs/s (shared; CPU includes the preload) p50 was 3.7
against 2.9 ms and p99 6.4 against 5.6 ms, at about equal CPU. On disks that are short of IOPS, four reads would
matter more, so `--data-fragments 1` keeps copies available.

## Threshold

Gateway plus storage CPU per PUT in us, at 8,000 PUT/s (shared, two alternating runs):

| Size | Three copies | 4+2 |
|---|--:|--:|
| 16 KiB | 540; 526 | 555; 519 |
| 32 KiB | 590; 620 | 530; 540 |
| 64 KiB | 770; 736 | 636; 541 |

PUTs break even at 16 KiB and gain 12% at 32 KiB. That does not cover three more requests and device reads for
every GET, nor three more locations in the index, so the default threshold is 64 KiB. GETs of these sizes were not
measured.

## Layout and library

Data fragments are contiguous quarters, not stripes. They are slices of the received body, a healthy read decodes
nothing, and a range reads only the fragments that it covers. It reads those whole, because the CRC is per fragment.

`rusty_erasure` encodes from borrowed slices, even across a segmented body, and uses ISA-L's Cauchy matrix, so the
format does not depend on that crate. `reed-solomon-simd` would copy every fragment in and the parity out; it was not
built.
