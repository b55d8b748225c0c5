# Huge pages made a gateway exceed a small memory budget

**Found by** `test_lasting_overload_is_refused_and_not_queued[200000-600-128]`, which once measured 131 MiB with a budget of 128.

**Cause.** The allocator requests transparent huge pages, and then returns no range below 2 MiB to the kernel. No pool is charged for the unused part of such a page.
It grows with the number of workers, each of which has its own heap.

**Fix.** Below a budget of 512 MiB, where freed memory is already returned at once, a gateway turns huge pages off. That test's load, in alternating runs on a busy host:

| Workers | Build | Idle, MiB | Peak, MiB |
|--:|---|--:|--:|
| 4 | Before | 61-62 | 100, 107, 109, 110, 110, 115, 121 |
| 4 | After | 50 | 83, 95, 99, 102 |
| 32 | Before | 71-73 | 134, 139, 156 |
| 32 | After | 53 | 92, 99, 114 |

**Cost.** More page faults in such gateways, which was not measured. Storage and index nodes pay 2-7% of their CPU time for the same ([huge pages](huge-pages.md)).

**Test.** That test is unchanged. `test_gateway_with_a_small_budget_uses_no_huge_pages`, in the same file, checks the cause without depending on timing.
