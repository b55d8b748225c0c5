# A disk that slowed down during background syncs kept its old latency

**Found by** the project's own list of open risks.

**How it showed.** In a unit test, syncs went from 10 ms to 900 ms while each overlapped a background sync. By the code, `status` kept
reporting 10 ms. It was not reproduced on real processes.

**Cause.** A sync that starts while another runs may include that one's time, so it was discarded. If all were, and none
ran for a whole second, the latency window got no measurement.

**Fix.** In a second without another sample, the shortest overlapped sync, divided by the number of syncs that it may include, counts
as a lower bound. Like the age of a running sync, it is reported only above 2.5 times the known latency.

**Cost.** None.

**Test.** `disk_that_slows_down_during_background_syncs_is_reported` in `crates/groupstore/src/status/disk_latency.rs`.
