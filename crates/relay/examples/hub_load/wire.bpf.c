// The two ends of the load's wire. They keep the host's stack, which is slower than the hub, out of the way.
typedef unsigned char u8;
typedef unsigned int u32;
struct context { u32 data, data_end, data_meta, device, queue; };
struct map { u32 type, key_size, value_size, entries, flags; };
enum { DROP = 1, PASS = 2, DEVICES = 14, RING = 27, NO_WAKEUP = 1, LONGEST = 1528 };

static long (*redirect_map)(void *, long, long) = (void *)51;
static void *(*ring_reserve)(void *, long, long) = (void *)131;
static void (*ring_submit)(void *, long) = (void *)132;
static long (*load_bytes)(void *, u32, void *, u32) = (void *)189;

#define IN(name) __attribute__((section(name), used))
#define EACH_QUEUE(it) it(0) it(1) it(2) it(3) it(4) it(5) it(6) it(7)
#define DEFINE(queue) IN("maps") struct map RING##queue = {RING, 0, 0, 4 << 20};
#define RESERVE(queue) case queue: record = ring_reserve(&RING##queue, 8 + LONGEST, 0); break;
EACH_QUEUE(DEFINE)
IN("maps") struct map WIRE = {DEVICES, 4, 4, 1};
IN("license") char LICENSE[] = "MIT";

// Puts a frame that the load has written to a TAP device into the hub's receive ring, raw, as a card would.
IN("xdp") int feed(struct context *context) { return redirect_map(&WIRE, 0, 0); }

// Gives the load the hub's hop messages and its datagrams for port 9. All else goes to the neighbours' daemons.
IN("xdp") int sink(struct context *context) {
    u8 *frame = (void *)(long)context->data, *end = (void *)(long)context->data_end;
    if (frame + 70 > end) return PASS;
    int is_v4 = frame[12] == 0x08;
    u8 *udp = frame + (is_v4 ? 34 : 54);
    int is_hop = udp[8] == 4 && (udp[12] | 2) == 0xfe && udp[14] & 8 && udp[5] % 2 == 0;
    if (frame[is_v4 ? 23 : 20] != 17 || !(is_hop || (udp[2] == 0 && udp[3] == 9))) return PASS;
    volatile long measured = end - frame;
    long length = measured, *record = 0;
    if (length < 1 || length > LONGEST) return DROP;
    switch (context->queue) { EACH_QUEUE(RESERVE) }
    if (!record) return DROP;
    record[0] = length;
    load_bytes(context, 0, record + 1, length);
    ring_submit(record, NO_WAKEUP);
    return DROP;
}
