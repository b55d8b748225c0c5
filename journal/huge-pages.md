# Transparent huge pages

**Problem.** `test_concurrent_uploaders_share_syncs` failed on 8f03af4. When 1,000 clients started at once on a new
cluster, the first second completed 399 PUTs, and 52 were refused in all after commands had expired in an index queue.

**Wrong guesses.** A lost wakeup in the command pacer, or the host's disk. But the stall recurred on tmpfs, in
every stage at once, and 80-92% of the CPU time was in the kernel.

**Cause.** The stall ends when huge pages are off. mimalloc requests them, and storage and index nodes start many
threads at a burst. Probably each thread's first allocations fill whole 2 MiB pages, which is slow on a virtual machine
that returns free memory to its host. The benchmarks hid this, because they warm the memory and the cluster first.

That test's load (4 KiB PUTs with read-back for 3 s, no warm-up, 32 cores), in two series of alternating runs:

| Huge pages | Runs | PUTs in the first second | Slowest PUT, ms | Three index nodes' RSS, MiB |
|---|--:|--:|--:|--:|
| On, version 0.1.0 | 5 | 1,012-2,320 | 1,040-1,401 | 525-609 |
| On | 5 | 1,128-6,198 | 395-1,466 | 592-705 |
| Off in every process, the load generator too | 5 | 24,053-25,576 | 100-134 | 211-225 |
| On; second series, on a busier host | 3 | 996-1,064 | 1,384-1,622 | 563-597 |
| **Off in storage and index nodes**; second series | 3 | 16,499-22,633 | 106-272 | 224-229 |

**Decision.** Storage and index nodes turn them off at start-up, and the test is unchanged. Gateways keep them, [unless their budget is small](bug-huge-pages-exceed-gateway-budget.md):
their thread count is fixed, and turning them off there was not measured with photos. The index pays 2-7% more CPU
(`index-memory.md`).

The headline rates held in three runs of three afterward, at 816-825 us per photo and 132-138 us per thumbnail.
