"""B4103: on a busy machine, `reprise restore` now and then dies of a segmentation fault, with no word.

It runs drills side by side on four cores. The archive is empty, so that each ends soon, and many jobs make the crash
likelier. The control has one job.
"""
from rig import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
os.mkdir(ARCHIVE)
command = [REPRISE, "restore", "--all", "--dry-run", "--archive", ARCHIVE, "--jobs", "1" if CONTROL else "64"]
codes, end, stop = [], time.monotonic() + 240, threading.Event()


def drill():
    while time.monotonic() < end and -signal.SIGSEGV not in codes[-50:]:
        codes.append(subprocess.run(command, capture_output=True, env=ENV).returncode)
    stop.set()


[threading.Thread(target=drill, daemon=True).start() for _ in range(12)]
stop.wait()
verdict(-signal.SIGSEGV in codes, f"one of {len(codes)} runs ended with SIGSEGV", f"none of {len(codes)} runs crashed")
