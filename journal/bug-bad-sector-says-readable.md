# `remove-unreadable` said that every object is readable beside a bad sector

**Found by** a tester of the operator's tools, a model, in the fix of `bug-recorded-corruption-ignored.md`.

**How it showed.** With two lost disks and one unreadable sector, a GET failed, while the command exited 0.

**Cause.** A device error is no proof of loss, so the chunk was recorded as damaged and not as unreadable. The command read only the latter count.

**Fix.** It also checks whether any recorded chunk has fewer fragments than it needs, and then names the next step.

**Cost.** None.

**Test.** `tests/cases/storage/bad_sector_says_readable.py`.
