#!/usr/bin/env python3
"""A lone node is restarted after every eight minutes of service, by clocks that this script moves. It needs `cc`."""
import struct
from rig import *

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile long *ahead;
static long (*real)(long, ...);
static void begin(void) {
    if (!ahead) real = dlsym(RTLD_NEXT, "syscall"), ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    begin();
    int result = real(SYS_clock_gettime, clock, time);
    if (clock != CLOCK_THREAD_CPUTIME_ID && clock != CLOCK_PROCESS_CPUTIME_ID) time->tv_sec += *ahead;
    return result;
}
/* A wait names its end by the moved clock. */
long syscall(long number, long a, long b, long c, struct timespec *end, long e, long f) {
    struct timespec moved;
    begin();
    if (number == SYS_futex && (b & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && end) moved = *end, moved.tv_sec -= *ahead, end = &moved;
    return real(number, a, b, c, end, e, f);
}"""
subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", TMP + "/clock.so", "-xc", "-", "-ldl"], input=SHIM, text=True, check=True)
c, clock, ahead = Cluster(start=False), open(TMP + "/ahead", "wb", buffering=0), 0
clock.write(bytes(8))


def start():
    c.running["a"] = subprocess.Popen(
        [REPRISE, "node", "--name=a", "--data", c.data("a"), "--secrets", c.secrets, "--no-mark", "--gateways=1",
         f"--member=a,{c.url('a')},127.0.0.1:{c.ports['a'][1]}"], env={**os.environ, "LD_PRELOAD": TMP + "/clock.so", "AHEAD": clock.name})
    PROCESSES.append(c.running["a"])
    c.await_health()


def serve(minutes):
    global ahead
    for _ in range(minutes * 12):
        ahead += 5
        os.pwrite(clock.fileno(), struct.pack("l", ahead), 0)
        c.call("ember", "write", text="play")


def keyed():
    """Where the call with the one key ran."""
    return until("an answer", lambda: c.http("a", "POST", "worlds/ember/call/write", '{"text": "once"}', "key")[1].get("position"))


start()
c.publish("ember")
first = keyed()
for _ in range(4):
    serve(8)
    c.kill("a")
    start()
is_kept = keyed() == first
if is_kept:
    serve(15)
    assert keyed() != first, "the receipt does not expire even without restarts, so the clocks did not move"
verdict(is_kept, "a receipt outlasted 32 minutes of service with restarts, and went within 15 without them", "the receipt expired")
