# Downloads were cut or refused for the memory of slow clients

**Found by** the independent checks of history and overload, models.

**Symptom.** After a pause of 8 s, a gateway with 256 MiB cut up to 169 of 200 slow downloads, and refused nearly every GET for 40 s. Without any
fault, 535 clients that stopped reading made every other GET fail at a budget of 512 MiB.

**Cause.** A window's length and the read-ahead were chosen from the pool's use, but a task reserved the memory later. Downloads that woke together all saw an empty
pool, planned 8 MiB each, and waited behind slow clients until their 30 s were over. Even the shortest window needed memory that paused clients could hold.

**Fix.** Memory is reserved as the window is chosen, and only if it is free. Otherwise the window has 16 KiB, which the connection's allowance pays for, and the connection
sends it before the next is read. Such a read borrows memory only until it has its bytes, from a part of the pool that no client can hold. Waits behind other
reads no longer count toward the 30 s. Both loads then had no cut download and no refused GET; 1,500 paused downloads took 136 MiB.

**Cost.** While memory is short, a download reads no window ahead. Its speed then was not measured.

**Tests.** `test_paused_downloads_at_most_of_the_connection_limit_block_no_read` and `test_downloads_that_start_together_leave_memory_for_each_other` in `tests/gateway/test_running_downloads.py`.
