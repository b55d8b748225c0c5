# `recover-quorum` preferred the archive to a slightly newer survivor

**Found by** a model, as the remainder of [an earlier fix](bug-lagging-archive-replaces-survivor.md).

**Symptom.** A leader crashed before it had recorded the commit of its last entries. The other index nodes were lost while its successor archived
them, which took several frames. The command called the archive newer, and the entries after its end were lost, although the survivor had them.

**Cause.** A frame lacked the term of its last entry. An archive that a later leader had ended among those entries looked the same as one in which that leader had replaced them.

**Fix.** A frame has that term. The command asks the survivor for the term of its entry at the same index. If they are equal, the logs are equal up to there,
and the index counts as committed on the survivor. The existing rule then takes the survivor, and a later restore can link the old archive to its changes.
Comparing only with the survivor's last term was rejected: its uncommitted entries can span several terms.

**Not covered.** An archive whose last frame 0.4.0 wrote is compared as before. The first leader after the upgrade adds a frame.

**Cost.** A new frame variant, which is a few bytes longer, and one request for each group during the command.

**Tests.** The case `recovery/backlog_ends_among_last_entries`. Without the fix, it brought 128 to 836 deleted objects back in 6 of 7 runs.
`crates/simulation/tests/maintenance/quorum_source.rs` has the same fault, and the opposite one, in which the survivor's entries were replaced. It was run only with the fix.
It replaces the unit test that was expected to fail, whose function cannot ask a survivor.
