"""For restores in several steps: an archive that lags for one world, and a count of the coins."""
from rig import *

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    va_list rest; va_start(rest, flags); int mode = va_arg(rest, int); va_end(rest);
    if (flags & O_CREAT && strstr(path, getenv("FULL_FOLDER")) && !access(getenv("FULL_WHILE"), F_OK)) return errno = ENOSPC, -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}"""


def lagging_cluster(world):
    """That world's folder in the archive has no room once `lag` is called. It needs `cc`."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{FOLDER}/full.so", "-xc", "-"], input=SHIM, text=True, check=True)
    return brisk_cluster(env={"LD_PRELOAD": f"{FOLDER}/full.so", "FULL_FOLDER": f"{ARCHIVE}/{world}/", "FULL_WHILE": f"{FOLDER}/full"})


class Patient(Cluster):
    def call(self, world, reducer, **arguments):
        """Repeats a call that has had no outcome, under one key."""
        key = {"Idempotency-Key": os.urandom(8).hex()}
        position = until(lambda: self.ask("POST", f"/v1/worlds/{world}/call/{reducer}", arguments, headers=key)[1].get("position"))
        need(position, f"{reducer} in {world} has not run")
        return position


def brisk_cluster(*flags, **more):
    return Patient(flags=["--archive-interval", "500ms", *flags], **more)


def lag():
    open(f"{FOLDER}/full", "w").close()


def moment():
    time.sleep(0.5); now = time.time(); time.sleep(0.5)
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(now)) + f".{int(now % 1 * 1e6):06}Z"


def pay(cluster, sender, to, n):
    cluster.call(sender, "pay", to=to, n=n)
    need(cluster.settled(sender), "the coin is not delivered")


def release(cluster, *worlds):
    [cluster.must("outbox", "release", "--world", it) for it in worlds]
    cluster.settled(*worlds, seconds=20)
    say({it: {"sent": cluster.sent(it), "got": cluster.got(it)} for it in worlds})


def restore(cluster, *words):
    if cluster.show("restore", *words)[0]:
        verdict(False, "", "the restore is refused")


def delete_amid_payments(cluster, sender, to):
    """Some coins are on their way as the receiver is deleted. They have the numbers from 100."""
    deletion = spawn([REPRISE, "world", "delete", to, "--yes"], env=cluster.variables(), stdout=subprocess.DEVNULL)
    for n in range(100, 100_000):
        cluster.call(sender, "pay", to=to, n=n)
        if deletion.poll() is not None:
            break
    need(deletion.returncode == 0 and cluster.settled(sender), f"{to} has not been deleted")
    need(any("before it arrived" in it for it in cluster.sent(sender).values()), "no coin was on its way")
