// A router between hosts of its own making, with delay, jitter, loss, stalls and a cap on packets. It needs root.
//
// Usage: router HOSTS
//
// Each host is a network namespace whose only way out is this process. Host h has the addresses 10.9.h.x.
// The first line of output has the descriptors that hold those namespaces, which all end when the input does.
// A line of input is "HOST KEY VALUE". A host's settings apply both ways, and jitter never reorders a connection.
// The key "report" is answered with a line of JSON: what each host has sent so far, and what its queues have dropped.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { MOST_HOSTS = 64, MOST_PACKETS = 1 << 20, FLOWS = 1 << 20, PEER_PORT = 7500, READS_PER_TURN = 64 };
enum { OUT, IN };

typedef struct {
    double delay_s, jitter_s, loss, packets_per_s, queue_s, address, stalled_until, busy_until[2];
    long packets, peer_packets, bytes, connections, dropped;
} Host;

// It is due at `at` to cross its receiver's link, or to be delivered if it has.
typedef struct {
    double at;
    long order;
    int has_crossed, size, to;
    unsigned flow;
    unsigned char bytes[];
} Packet;

static Host hosts[MOST_HOSTS];
static int host_count;
static Packet *heap[MOST_PACKETS];
static int waiting;
static long orders;
static double last_of_flow[FLOWS];
// The most that the router itself has held a packet up since the last report.
static double late_s;

static double clock_s(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec + it.tv_nsec / 1e9;
}

static int is_before(const Packet *a, const Packet *b) {
    return a->at < b->at || (a->at == b->at && a->order < b->order);
}

static void push(Packet *packet) {
    if (waiting == MOST_PACKETS) {
        free(packet);
        return;
    }
    packet->order = orders++;
    int at = waiting++;
    for (; at && is_before(packet, heap[(at - 1) / 2]); at = (at - 1) / 2) heap[at] = heap[(at - 1) / 2];
    heap[at] = packet;
}

static Packet *pop(void) {
    Packet *first = heap[0], *last = heap[--waiting];
    int at = 0;
    for (int child; (child = 2 * at + 1) < waiting; at = child) {
        child += child + 1 < waiting && is_before(heap[child + 1], heap[child]);
        if (!is_before(heap[child], last)) break;
        heap[at] = heap[child];
    }
    heap[at] = last;
    return first;
}

// Returns whether a host's queue has room for the packet, which then waits its turn.
static int enqueue(Packet *packet, Host *host, int way) {
    double *busy_until = &host->busy_until[way];
    double queue = *busy_until > packet->at ? *busy_until - packet->at : 0;
    // With an exact limit, a sender whose packets come in step with the queue would never lose one.
    if (queue > host->queue_s * (0.95 + 0.05 * drand48())) {
        host->dropped++;
        return 0;
    }
    packet->at += queue;
    *busy_until = packet->at + 1 / host->packets_per_s;
    return 1;
}

// Takes a packet over one host's link.
static void cross(Packet *packet, Host *host, int way) {
    int is_stale = host->address && packet->bytes[way == IN ? 19 : 15] != host->address;
    if (packet->at < host->stalled_until) packet->at = host->stalled_until;
    if (is_stale || drand48() < host->loss || (host->packets_per_s && !enqueue(packet, host, way))) {
        free(packet);
        return;
    }
    packet->at += host->delay_s + host->jitter_s * (2 * drand48() - 1);
    if (host->jitter_s) {
        double *last = &last_of_flow[(packet->flow * 2 + way) % FLOWS];
        packet->at = *last = *last > packet->at ? *last : packet->at;
    }
    packet->has_crossed = way == IN;
    push(packet);
}

static void take(int from, const unsigned char *bytes, int size) {
    if (size < 40 || bytes[0] != 0x45 || bytes[16] != 10 || bytes[17] != 9 || bytes[18] >= host_count) return;
    unsigned source = bytes[20] << 8 | bytes[21], target = bytes[22] << 8 | bytes[23];
    int is_peers = source == PEER_PORT || target == PEER_PORT, is_syn = bytes[9] == 6 && (bytes[33] & 0x12) == 2;
    Host *host = &hosts[from];
    host->packets++;
    host->bytes += size;
    host->peer_packets += is_peers;
    host->connections += is_syn;

    Packet *packet = malloc(sizeof *packet + size);
    unsigned flow = ((source << 16 | target) * 2654435761u >> 8) + from * 7919 + bytes[18] * 104729;
    *packet = (Packet){.at = clock_s(), .size = size, .to = bytes[18], .flow = flow};
    memcpy(packet->bytes, bytes, size);
    cross(packet, host, OUT);
}

static void report(void) {
    printf("{\"late_s\":%f,\"hosts\":[", late_s);
    for (const Host *it = hosts; it < hosts + host_count; it++) {
        printf("%s{\"packets\":%ld,\"peer_packets\":%ld,\"bytes\":%ld,\"connections\":%ld,\"dropped\":%ld}",
               it == hosts ? "" : ",", it->packets, it->peer_packets, it->bytes, it->connections, it->dropped);
    }
    puts("]}");
    fflush(stdout);
    late_s = 0;
}

static void obey(void) {
    char line[128], key[32];
    int length = 0, number;
    double value;
    for (; length < 127; length++) {
        if (read(0, line + length, 1) != 1) exit(0);
        if (line[length] == '\n') break;
    }
    line[length] = 0;
    if (sscanf(line, "%d %31s %lf", &number, key, &value) != 3 || number < 0 || number >= host_count) exit(2);
    Host *host = &hosts[number];
#define SET(name) if (!strcmp(key, #name)) host->name = value
    SET(delay_s); SET(jitter_s); SET(loss); SET(packets_per_s); SET(queue_s); SET(address);
    if (!strcmp(key, "stall_s")) host->stalled_until = clock_s() + value;
    if (!strcmp(key, "report")) report();
}

// Moves this process to a new namespace, prints its descriptor, and returns that of its device.
static int make_host(int host) {
    struct ifreq device = {.ifr_name = "routed", .ifr_flags = IFF_TUN | IFF_NO_PI};
    int file = unshare(CLONE_NEWNET) ? -1 : open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
    if (file < 0 || ioctl(file, TUNSETIFF, &device)) {
        perror("the router cannot make a host");
        exit(1);
    }
    char script[256];
    sprintf(script,
            "PATH=$PATH:/usr/sbin; ip link set lo up && ip link set routed up txqueuelen 20000 && "
            "ip address add 10.9.%d.1/32 dev routed && ip route add 10.9.0.0/16 dev routed congctl cubic",
            host);
    if (system(script)) exit(1);
    printf("%d ", open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC));
    return file;
}

int main(int argc, char **argv) {
    host_count = argc == 2 ? atoi(argv[1]) : 0;
    if (host_count < 1 || host_count > MOST_HOSTS) return fputs("usage: router HOSTS\n", stderr), 2;
    struct pollfd files[MOST_HOSTS + 1];
    for (int host = 0; host < host_count; host++) files[host] = (struct pollfd){.fd = make_host(host), .events = POLLIN};
    files[host_count] = (struct pollfd){.fd = 0, .events = POLLIN};
    puts("");
    fflush(stdout);
    prctl(PR_SET_TIMERSLACK, 1000);
    setpriority(PRIO_PROCESS, 0, -20);

    for (;;) {
        for (double now = clock_s(); waiting && heap[0]->at <= now;) {
            Packet *packet = pop();
            if (now - packet->at > late_s) late_s = now - packet->at;
            if (!packet->has_crossed) {
                cross(packet, &hosts[packet->to], IN);
                continue;
            }
            if (write(files[packet->to].fd, packet->bytes, packet->size) < 0) hosts[packet->to].dropped++;
            free(packet);
        }
        double wait = waiting ? heap[0]->at - clock_s() : 0.5;
        struct timespec timeout = {0, wait <= 0 ? 0 : wait >= 0.5 ? 5e8 : wait * 1e9};
        if (ppoll(files, host_count + 1, &timeout, NULL) <= 0) continue;
        unsigned char bytes[2048];
        for (int host = 0; host < host_count; host++) {
            for (int turn = 0; files[host].revents && turn < READS_PER_TURN; turn++) {
                int size = read(files[host].fd, bytes, sizeof bytes);
                if (size <= 0) break;
                take(host, bytes, size);
            }
        }
        if (files[host_count].revents) obey();
    }
}
