# WARN-8. The Kubernetes file silenced the alarm for a machine that could be restored unnoticed

**Found by** the review of the manual's warnings at 2f4e801e.

**How it showed.** A machine that is restored with its memory can lose acknowledged writes, unless its node sees that. A pod cannot, by default. `deploy/kubernetes/node.toml` set `never_restored`, so `NoRestoreDetection` never rang, whatever the hypervisor did.

**Cause.** The alarm [rang in every pod](../../decisions/changing-addresses.md), and the file was made to say what only the operator can know.

**Fix.** The line is now a comment. The alarm rings until the pods are given `/dev/vmclock0`, or the operator sets it.
Mounting that device by default was ruled out: it needs a privileged pod or a device plugin, and a pod would not start on a machine that lacks it.

**Test.** `configuration::no_shipped_file_silences_the_alarm_for_a_restored_machine`.

**Cost.** A new deployment has one warning to answer.

**A changed test.** The rehearsal of the StatefulSet (`tests/deploy/scenes.py`) required that no pod gave this warning, which was the bug. It now requires that each does.
