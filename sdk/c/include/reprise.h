/* The Reprise client for C99 and later. `reprise.hpp` is the typed C++ client over it.
 *
 * A client keeps its session on a thread of its own, and calls nothing of the game's. The game takes
 * events with `reprise_poll`, once a frame. Use one client from one thread at a time.
 *
 * Text is UTF-8, and ends with a zero. Each function copies what it is given. Each request gets exactly one
 * REPRISE_SETTLED event, which is also how bad input is refused. Given no client, a function does nothing
 * and returns zero. No function unwinds.
 *
 * Rows and values are packed as docs/reference/protocol.md says, and each comes with the text of its type,
 * such as `{id: u32, name: string}`. `reprise_to_json` reads any of them.
 */

#ifndef REPRISE_H
#define REPRISE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* It changes whenever a struct here does. A library of another version refuses to connect. */
#define REPRISE_ABI 1

typedef struct reprise_client reprise_client;

typedef struct reprise_bytes {
    const uint8_t *data;
    size_t size;
} reprise_bytes;

/* A column and its type, or a reducer and its signature, such as `{vein: u64} -> {}`. */
typedef struct reprise_member {
    const char *name;
    const char *type;
} reprise_member;

/* A table as the game knows it. Its rows come with just these columns, however the world is upgraded. */
typedef struct reprise_table {
    const char *name;
    const reprise_member *columns;
    size_t column_count;
    const char *const *key; /* The columns of its primary key. */
    size_t key_count;
} reprise_table;

/* Start with zeros, and set `abi`, `world` and the nodes. */
typedef struct reprise_options {
    uint32_t abi; /* REPRISE_ABI */
    const char *world;
    const char *const *nodes; /* URLs. `https` means TLS. */
    size_t node_count;
    const char *token;       /* Without one, the player is a new guest. */
    const char *fresh_token; /* For when that is refused. See `reprise_set_fresh_token`. */
    const char *authority;   /* A PEM file of who may vouch for a node, in place of the system's. */
    bool only_given_nodes;   /* Whether to leave alone the other nodes that these name. */
    bool timestamps;         /* Whether each update is to have its `time_us`. */
    /* How long a node may be silent: see sdk/client/README.md. Zero is the usual time. */
    uint32_t ping_after_ms, leave_after_ms, idle_ms;
    /* What the game relies on, if it has bindings. A world that no longer fits gives `outdated_client`. */
    const reprise_table *tables;
    size_t table_count;
    const reprise_member *reducers;
    size_t reducer_count;
} reprise_options;

typedef enum reprise_change_kind { REPRISE_INSERT, REPRISE_UPDATE, REPRISE_DELETE, REPRISE_EVENT } reprise_change_kind;

/* What one update did to a row of the view. A game that applies them all has the view. */
typedef struct reprise_change {
    reprise_change_kind kind;
    int32_t declared; /* The table's place in the options, or -1. */
    const char *table;
    const char *type;
    reprise_bytes key;    /* The columns of its primary key, packed. An event has none. */
    reprise_bytes before; /* For an update or a delete. */
    reprise_bytes after;  /* For all but a delete. */
} reprise_change;

/* All the rows of a query. A live one that has left the view has no type. In a column's name, all but letters and
 * digits become underscores. */
typedef struct reprise_rows {
    const char *sql;
    const char *type;
    const reprise_bytes *rows;
    size_t count;
    bool is_sampled;     /* Whether it is live with EVERY, */
    uint64_t sampled_at; /* and then the position at which it last had these rows. */
} reprise_rows;

typedef struct reprise_error {
    const char *code; /* Such as "unauthenticated", or NULL if all is well. */
    const char *message;
    size_t message_size;
    const char *failure; /* For "reducer_failed": "Error", "Panic", "OutOfBudget" and so on. */
    uint32_t retry_after_ms;
} reprise_error;

typedef enum reprise_outcome {
    REPRISE_OK,      /* A call ran once and is durable. Its changes have been polled, as have a new view's. */
    REPRISE_FAILED,  /* It ran once, and was rolled back. */
    REPRISE_REFUSED, /* It has not run, and never will. */
    REPRISE_UNKNOWN  /* It ran once or not at all. */
} reprise_outcome;

/* Each names the fields of `reprise_event` that it sets. The others are zero. */
typedef enum reprise_event_kind {
    REPRISE_CONNECTED,    /* text: the node. identity, and token, which signs in as this player again. */
    REPRISE_DISCONNECTED, /* error. The client finds another node by itself. */
    REPRISE_WAITING,      /* error: there is no room yet. The client asks again by itself. */
    REPRISE_UPDATED,      /* position, time_us, missed_events, changes, and the results that have changed. */
    REPRISE_SETTLED,      /* request, outcome, position, error; a call's type and value, or a query's one result. */
    REPRISE_VIEW_LOST,    /* error */
    REPRISE_QUERY_LOST,   /* text: the query. error. */
    REPRISE_CLOSED        /* error, unless the game asked. Later requests are refused. */
} reprise_event_kind;

/* It and all that it points to last until the client's next `reprise_poll` or `reprise_destroy`. */
typedef struct reprise_event {
    reprise_event_kind kind;
    reprise_outcome outcome;
    uint64_t request;
    uint64_t position;
    int64_t time_us;
    bool missed_events;
    uint8_t identity[16];
    const char *text;
    const char *token;
    reprise_error error;
    const char *type;
    reprise_bytes value;
    const reprise_change *changes;
    size_t change_count;
    const reprise_rows *results; /* Of queries that name columns or totals, if it is an update. */
    size_t result_count;
} reprise_event;

/* Each is in microseconds, and is 0 until it is known. Times are since 1970. */
typedef struct reprise_clock {
    int64_t round_trip_us;
    int64_t now_us;    /* An estimate of the time that reducers see. */
    int64_t render_us; /* The time to draw others at. Within a session it never goes back. */
} reprise_clock;

/* Returns at once. REPRISE_CONNECTED or REPRISE_CLOSED follows, and requests need not wait for it. */
reprise_client *reprise_connect(const reprise_options *options);

/* The next event, or NULL. It never waits. While 32 MiB are unpolled, the client stops reading. */
const reprise_event *reprise_poll(reprise_client *client);

/* How many events there are to poll, after waiting up to this long for one. */
size_t reprise_wait(reprise_client *client, uint32_t timeout_ms);

/* Runs a reducer once, after this client's earlier calls. With a time-out of 0, it tries until it knows.
 * The arguments are packed in order, or are a JSON object. Like each request, it returns its number. */
uint64_t reprise_call(reprise_client *client, const char *reducer, const uint8_t *arguments, size_t size,
                      uint32_t timeout_ms);
uint64_t reprise_call_json(reprise_client *client, const char *reducer, const char *arguments, uint32_t timeout_ms);

/* Makes these live queries the whole view, or adds and removes some. Each is done wholly or not at all. */
uint64_t reprise_set_view(reprise_client *client, const char *const *queries, size_t count);
uint64_t reprise_change_view(reprise_client *client, const char *const *add, size_t add_count,
                             const char *const *remove, size_t remove_count);

/* Runs a query once. If it gives whole rows of a table in the options, name that, and otherwise pass NULL. */
uint64_t reprise_query(reprise_client *client, const char *sql, const char *table);

/* The render time is `delay_us` before that of an update which comes promptly now. Two ticks make a good delay. */
reprise_clock reprise_read_clock(reprise_client *client, uint64_t delay_us);

/* Replaces the options' `fresh_token`. Returns false if they had none, or this is not text. */
bool reprise_set_fresh_token(reprise_client *client, const char *token);

/* Sends the calls that were just made, and says goodbye. REPRISE_CLOSED follows. */
void reprise_close(reprise_client *client);

/* Closes a client and ends its thread. That takes a round trip, and at most about a second, unless it has closed. */
void reprise_destroy(reprise_client *client);

/* These two return the size of their answer, and write it only if it is less than `room`, followed by a zero.
 * They return -1 if there is none. */

/* A packed row or value as JSON. */
ptrdiff_t reprise_to_json(const char *type, reprise_bytes packed, char *out, size_t room);

/* The packed value with which a reducer failed, if it was of this variant, such as "ShopError.TooPoor". */
ptrdiff_t reprise_read_refusal(const reprise_error *error, const char *variant, uint8_t *out, size_t room);

#ifdef __cplusplus
}
#endif

#endif
