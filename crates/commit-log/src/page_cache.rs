//! Asks the kernel which bytes of a file are in memory.

use std::fs::File;
use std::os::fd::AsRawFd;

/// `libc` lacks this number for x86-64 and AArch64.
const SYS_CACHESTAT: libc::c_long = 451;

/// Whether each page of the nonempty range is cached or being read. `false` before Linux 6.5.
pub fn is_range_cached(file: &File, offset: u64, length: u64) -> bool {
    // `struct cachestat_range` and `struct cachestat`, whose first field counts the cached pages.
    let (range, mut page_counts) = ([offset, length], [0u64; 5]);
    // SAFETY: both arrays have the layout of the kernel's structures, and outlive the call.
    let status = unsafe {
        libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &raw const range, &raw mut page_counts, 0)
    };
    let page_size = rustix::param::page_size() as u64;
    status == 0 && page_counts[0] == (offset + length).div_ceil(page_size) - offset / page_size
}
