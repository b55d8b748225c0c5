# A registration during a quorum recovery reused an ID

**Found by** the author of the recovery, a model, who listed it in `disaster-recovery.md` without a run.

**Symptom.** A storage node joined while one index node was down, and the other two were then lost. New storage nodes waited for the
controller. During `recover-quorum`, one of them got the disk ID of the node that had joined. A CreateBucket could get a used ID in the same way.

**Cause.** The command forced the controller's membership, and sent the command that raises the counters and holds reclamation
afterward. The controller served in between, and after an interruption of the command it served for good.

**Fix.** The forced append holds that command just before the new membership, so both commit together. If the controller is
taken from the archive, the command is applied to its rows before they are installed, as in a restore.

**Cost.** None. The log entry is an ordinary command.

**Test.** `test_node_that_waits_for_a_recovered_controller_gets_an_unused_disk_id`.
