# A node that restarted itself ran the newly installed release

**Found by** a tester of the operator's tools, a model.

**How it showed.** After the package had replaced the binary, `cancel-drain` made a storage node restart as the other release, which exited.

**Cause.** The restart executed the program's path, and not the running image.

**Fix.** If the file was replaced, the restart executes `/proc/self/exe`.

**Cost.** The process's short name is then `exe`; its command line is unchanged.

**Test.** `tests/cases/known/self_restart_runs_installed_release.py`.
