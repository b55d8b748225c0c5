# After a bad sector, a receipt said `erased` while a record list kept the names

**Found by** a tester, a model, in the fix of `bug-bad-sector-blocks-erasure.md`.

**How it showed.** One sector at the boundary of an erased and a live record was unreadable. At the receipt, 99 of 100 erased names were in the group's list.

**Cause.** A punch failed after it had erased most records, and before the list was updated. The retry looks for such entries in the list, but
the list is ignored while its group has an unreadable range.

**Fix.** A list that is ignored is removed.

**Cost.** That group is scanned from then on.

**Test.** `tests/cases/storage/receipt_after_bad_sector_keeps_names.py`.
