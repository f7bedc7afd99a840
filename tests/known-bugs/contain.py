"""contain.py SECONDS FOLDER COMMAND…: runs the command for at most so long, and then ends all that it started and removes the folder.

Nodes outlive the command that starts them, so this process adopts its orphans. It does the same when its own parent dies.
"""
import contextlib, ctypes, glob, os, shutil, signal, sys

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
ENDINGS = [signal.SIGALRM, signal.SIGTERM, signal.SIGINT, signal.SIGHUP]
seconds, folder, *command = sys.argv[1:]


def children():
    for path in glob.glob("/proc/[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError), open(path, "rb") as file:
            if int(file.read().rpartition(b")")[2].split()[1]) == os.getpid():
                yield int(path.split("/")[2])


def give_up(number, _):
    print(f"\nno verdict in {seconds} s" if number == signal.SIGALRM else "\ninterrupted", flush=True)
    sys.exit(2)


try:
    for ending in ENDINGS:
        signal.signal(ending, give_up)
    for option, value in (PR_SET_PDEATHSIG, signal.SIGTERM), (PR_SET_CHILD_SUBREAPER, 1):
        ctypes.CDLL(None).prctl(option, ctypes.c_ulong(value))
    signal.alarm(int(seconds))
    # If memory runs out all the same, the system should end these processes before any others.
    with contextlib.suppress(OSError), open("/proc/self/oom_score_adj", "w") as score:
        score.write("1000")
    first = os.posix_spawnp(command[0], command, os.environ, setsigdef=[signal.SIGPIPE])
    while (ended := os.wait())[0] != first:
        pass
    sys.exit(os.waitstatus_to_exitcode(ended[1]))
finally:
    for ending in ENDINGS:
        signal.signal(ending, signal.SIG_IGN)
    with contextlib.suppress(ChildProcessError):
        while True:
            for child in children():
                os.kill(child, signal.SIGKILL)
            os.wait()
    shutil.rmtree(folder, ignore_errors=True)
