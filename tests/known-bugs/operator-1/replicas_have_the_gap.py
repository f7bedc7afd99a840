"""The archive is away, and the primary's disk has no room to spare, while the replicas spool. A feed must go on afterwards.
With `delete`, the world is deleted as soon as the archive is back. In the control the primary has room too."""
import glob

from rig import *

FULL_SHIM = r"""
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
    if (flags & O_CREAT && strstr(path, getenv("FULL_FOLDER"))) usleep(atoi(getenv("PUT_MS")) * 1000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}"""
FULL = f"{FOLDER}/full"


def archive_may_fill(put_ms=0):
    """The variables for a node whose archive has no room while the file FULL is there. It needs `cc`."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{FOLDER}/full.so", "-xc", "-"], input=FULL_SHIM, text=True, check=True)
    return {"LD_PRELOAD": f"{FOLDER}/full.so", "FULL_FOLDER": ARCHIVE, "FULL_WHILE": FULL, "PUT_MS": str(put_ms)}


it = Cluster(env=archive_may_fill(200 if "delete" in WORDS else 0), flags=["--snapshot-log-bytes", "50000", "--archive-backlog-bytes", "100000"])
it.publish("vale"); it.archived("vale")
status = lambda node: node.ask("GET", "/v1/worlds/vale/status")[1]
primary = lambda: until(lambda: next((n for n in it.up() if status(n).get("role") == "primary"), None))
tight, flags = primary(), it.flags
tight.stop(); it.flags = flags + ["--archive-spare-disk-bytes", str(1 if CONTROL else 1 << 60)]; it.start(); it.flags = flags
for _ in range(10):
    time.sleep(1)
    if (node := primary()) is tight: break
    node.stop(); it.start()
it.call("vale", "write", text="first"); it.archived("vale")
feed = spawn([REPRISE, "changes", "--world", "vale", "--tables", "note", "--follow"], env=it.variables(), stdout=open(f"{FOLDER}/feed", "w"), stderr=open(f"{FOLDER}/errors", "w"))
time.sleep(3); open(FULL, "w").close(); positions = []
for _ in range(900 if "delete" in WORDS else 250):
    positions.append(it.call("vale", "write", text=os.urandom(2000).hex())); time.sleep(0.04)
spools = lambda: {n.name: len(glob.glob(n.data + "/unsent-*")) for n in it.nodes}
need(primary() is tight, "the lead has moved"); say("primary", tight.name, "spools", spools())
os.remove(FULL)
if "delete" in WORDS: until(lambda: it.show("world", "delete", "vale", "--yes")[0] == 0, 60, 1)
until(lambda: not any(spools().values())); time.sleep(12)
code, text = it.show("restore", "--world", "vale", "--as", "copy", "--at", positions[50], "--dry-run")
if "delete" in WORDS: verdict(code, f"after a deletion that was not forced: {text}")
verdict(feed.poll() is not None and code == 0, "the archive has no gap, yet the feed has failed: " + open(f"{FOLDER}/errors").read(), f"the feed has {len(open(FOLDER + '/feed').readlines())} lines")
