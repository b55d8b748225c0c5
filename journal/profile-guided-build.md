# The profile-guided build

**Problem.** Much of a cycle's CPU time is spread over many small functions, with no hot spot to fix. An earlier trial found that
profile-guided optimization (PGO) with fat link-time optimization (LTO) saves 5-7% of a photo cycle, and that rustc 1.95 crashes on
PGO with thin LTO, which the release profile uses. A user must be able to build the result from this repository alone.

**Decision.** `make package` uses PGO with fat LTO (`scripts/build_optimized.py`). It saves 7% of the CPU per photo cycle, and 16%
per small-object cycle. CI packages the plain binary, because it has four minutes for the package and no variant fits. So CI does
not run the optimized build or test its binary; `GROUPSTORE_BINARY=target/optimized/groupstore pytest` does.

## Gain

All binaries are commit 90553f6. An 8-core virtual machine ran the lifecycle load over HTTPS, with the servers on 6 cores and the
three binaries alternating, for 8 s each after 2 s of warm-up. Photos had 5,000 live objects, and small objects 20,000.

| Server CPU per cycle, in us | Photos at 2,000/s | Mean | Small objects at 7,000/s | Mean |
|---|--:|--:|--:|--:|
| Plain: thin LTO | 2,762; 2,546; 2,718 | | 783; 709; 700 | |
| PGO without LTO | 2,956; 2,408; 2,728 | +1% | 702; 715; 688 | -4% |
| PGO with fat LTO | 2,702; 2,215; 2,546 | -7% | 599; 652; 593 | -16% |

Fat LTO used less CPU than the plain build in all six rounds. The photo figure is imprecise: rounds gave 2%, 13% and 6%, memory was
not warmed, and the rate was above that machine's goodput (p99 100-995 ms). Goodput was not measured, nor was fat LTO without a
profile. The training uses the same two loads, so other operations may gain less.

Running the three binaries at the same time, to cancel the machine's drift, overloaded it: the photo runs gave no result, and the
one finished round of small objects had a median of 168-262 ms (1,014, 1,007 and 981 us, in the table's order).

## Build time

The machine had 32 cores and a load average of 20-85, so CPU time is the better measure. No row includes RocksDB.

| Build | CPU seconds | Elapsed seconds | Result |
|---|--:|--:|---|
| Plain, thin LTO | 2,014 | 356 | 54 MB, stripped |
| Instrumented, thin LTO | 1,937 | 246 | |
| Profile, thin LTO | 1,741 | 197 | Crashes in instruction selection |
| Its last crate, with `-Cllvm-args=-disable-icp` | 976 | 145 | Crashes in constant hoisting |
| Its last crate, with `-Cllvm-args=-disable-chr` | 939 | 168 | Crashes in constant hoisting |
| Its last crate, with fat LTO | 636, on one core | 826 | 43 MB |
| Instrumented, no LTO | 1,507 | 201 | |
| Profile, no LTO | 1,185 | 123 | 48 MB |

The backtraces suggest that an earlier pass leaves a dangling operand. Two guesses at that pass were wrong: indirect call promotion,
and control height reduction. The cause is still unknown. Try thin LTO again with the next compiler, since it uses every core.
PGO without LTO might fit CI on idle cores, but it only recovers what the loss of thin LTO costs.

## Details

- **The profile is not committed.** It is 44 MB, and any change of the source or the compiler outdates it.
- **`llvm-profdata` must match rustc's LLVM.** The build takes `LLVM_PROFDATA`, rustup's `llvm-tools` or Debian's `llvm-22`, in that
  order. Only Debian's was tried. conda-forge has `llvm-tools` 22.1.2 too, but needs one more package manager.
- **RocksDB is compiled once.** New `RUSTFLAGS` rerun every build script, so the two further builds get the plain build's
  `librocksdb.a` through `ROCKSDB_LIB_DIR`. The C and C++ libraries are not profiled.
- **The training** is 8 s of each load on at most 8 cores, at 50 photos and 200 small objects per second and core.
