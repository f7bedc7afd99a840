/* Uses the C interface without bindings, rightly and wrongly. It takes the URL of a node with an empty bank. */

#include <reprise.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define PATIENCE_MS 120000
#define REQUIRE(condition) ((condition) ? (void)0 : fail(__LINE__, #condition))

static void fail(int line, const char *what) {
    fprintf(stderr, "line %d: %s\n", line, what);
    exit(1);
}

static bool is(const char *text, const char *wanted) { return text && strcmp(text, wanted) == 0; }

static bool is_json(const char *type, reprise_bytes packed, const char *wanted) {
    char text[128];
    return reprise_to_json(type, packed, text, sizeof text) == (ptrdiff_t)strlen(wanted) && is(text, wanted);
}

/* Passes over other kinds of event. */
static const reprise_event *next(reprise_client *client, reprise_event_kind kind) {
    for (;;) {
        REQUIRE(reprise_wait(client, PATIENCE_MS) > 0);
        const reprise_event *event = reprise_poll(client);
        if (event->kind == kind) return event;
    }
}

static void require_error(const reprise_event *event, const char *code, const char *words) {
    if (is(event->error.code, code) && strstr(event->error.message, words)) return;
    fprintf(stderr, "wanted %s: %s\n", code, words);
    fail(__LINE__, event->error.code ? event->error.message : "there was no error");
}

static void require_refused(reprise_client *client, uint64_t request, const char *code, const char *words) {
    const reprise_event *event = next(client, REPRISE_SETTLED);
    REQUIRE(event->request == request && event->outcome == REPRISE_REFUSED);
    require_error(event, code, words);
}

/* A request that was made meanwhile is refused for the same reason. */
static void require_unable(const reprise_options *options, const char *code, const char *words) {
    reprise_client *client = reprise_connect(options);
    reprise_call_json(client, "open", "{}", 0);
    reprise_query(client, "SELECT * FROM account", NULL);
    for (int count = 0; count < 3; count++) {
        REQUIRE(reprise_wait(client, PATIENCE_MS) > 0);
        require_error(reprise_poll(client), code, words);
    }
    REQUIRE(reprise_poll(client) == NULL);
    reprise_destroy(client);
}

static void give_bad_options(reprise_options good) {
    const char *const bad_nodes[] = {"ftp://nowhere", NULL}, *const key[] = {"name"};
    const reprise_member columns[] = {{"id", "u32"}, {"balance", "money"}};
    reprise_table table = {"account", columns, 2, NULL, 0};
    reprise_options bad;

    require_unable(NULL, "malformed", "`options` is null");
    bad = good, bad.abi = 0, require_unable(&bad, "unsupported_version", "REPRISE_ABI");
    bad = good, bad.world = NULL, require_unable(&bad, "malformed", "`world` is null");
    bad = good, bad.world = "a b?", require_unable(&bad, "malformed", "`a b?` is not a world's name");
    bad = good, bad.world = "atlantis", require_unable(&bad, "unknown_world", "atlantis");
    bad = good, bad.token = "\xff", require_unable(&bad, "malformed", "`token` is not UTF-8");
    bad = good, bad.node_count = 0, require_unable(&bad, "malformed", "the URL of a node");
    bad = good, bad.nodes = NULL, require_unable(&bad, "malformed", "`nodes` is null");
    bad = good, bad.nodes = bad_nodes, require_unable(&bad, "malformed", "is not a node's URL");
    bad = good, bad.nodes = bad_nodes + 1, require_unable(&bad, "malformed", "`nodes` is null");
    bad = good, bad.tables = &table, bad.table_count = 1,
    require_unable(&bad, "malformed", "`money`, which is no type");
    table.column_count = 1, table.key = key, table.key_count = 1,
    require_unable(&bad, "malformed", "not among its columns");
}

static void give_no_client(void) {
    REQUIRE(reprise_poll(NULL) == NULL && reprise_wait(NULL, PATIENCE_MS) == 0);
    REQUIRE(reprise_call(NULL, "open", NULL, 0, 0) == 0 && reprise_query(NULL, "", NULL) == 0);
    REQUIRE(!reprise_set_fresh_token(NULL, "token") && reprise_read_clock(NULL, 0).now_us == 0);
    reprise_close(NULL);
    reprise_destroy(NULL);
}

static void give_bad_values(void) {
    const uint8_t seven[] = {0, 7};
    const reprise_bytes packed = {seven, 2}, absent = {NULL, 2};
    char small[1] = {'-'};

    REQUIRE(is_json("u16", packed, "7") && reprise_to_json("u16", packed, NULL, 0) == 1);
    REQUIRE(reprise_to_json("u16", packed, small, sizeof small) == 1 && small[0] == '-');
    REQUIRE(reprise_to_json("u32", packed, NULL, 0) == -1 && reprise_to_json("u8", packed, NULL, 0) == -1);
    REQUIRE(reprise_to_json("{", packed, NULL, 0) == -1 && reprise_to_json(NULL, packed, NULL, 0) == -1);
    REQUIRE(reprise_to_json("u16", absent, NULL, 0) == -1 && reprise_read_refusal(NULL, NULL, NULL, 0) == -1);
}

static void make_bad_requests(reprise_client *client) {
    const char *const queries[] = {"SELECT * FROM nothing", NULL};
    const uint8_t byte = 1;

    require_refused(client, reprise_call(client, NULL, NULL, 0, 0), "bad_arguments", "`reducer` is null");
    require_refused(client, reprise_call(client, "open", NULL, 1, 0), "bad_arguments", "`arguments` is null");
    require_refused(client, reprise_call(client, "open", &byte, (size_t)-1, 0), "bad_arguments", "negative size");
    require_refused(client, reprise_call(client, "open", &byte, 1, 0), "bad_arguments", "open");
    require_refused(client, reprise_call(client, "rob", NULL, 0, 0), "unknown_reducer", "rob");
    require_refused(client, reprise_call_json(client, "rob", NULL, 0), "unknown_reducer", "rob");
    require_refused(client, reprise_call_json(client, "transfer", "{\"from\": -1}", 0), "bad_arguments", "from");
    require_refused(client, reprise_set_view(client, queries, 1), "bad_query", "nothing");
    require_refused(client, reprise_change_view(client, NULL, 0, queries + 1, 1), "bad_query", "`remove` is null");
    require_refused(client, reprise_query(client, "SELECT \xff", NULL), "bad_query", "`sql` is not UTF-8");
    require_refused(client, reprise_query(client, "SELECT * FROM account", "account"), "bad_query", "declare no table");
    REQUIRE(!reprise_set_fresh_token(client, "token"));
}

/* The first requests do not wait for the connection. */
static void play(reprise_client *client) {
    const char *const view[] = {"SELECT * FROM account WHERE id = 1",
                                "SELECT SUM(balance) AS \"all: gold\" FROM account"};
    reprise_call_json(client, "open", "{\"first\": 0, \"count\": 2, \"balance\": 100}", 0);
    REQUIRE(next(client, REPRISE_CONNECTED)->token[0] != 0);
    REQUIRE(next(client, REPRISE_SETTLED)->outcome == REPRISE_OK);

    reprise_set_view(client, view, 2);
    const reprise_event *event = next(client, REPRISE_UPDATED);
    REQUIRE(event->change_count == 1 && event->changes->kind == REPRISE_INSERT && event->result_count == 1);
    REQUIRE(is_json(event->results->type, event->results->rows[0], "{\"all__gold\":200}"));
    REQUIRE(next(client, REPRISE_SETTLED)->outcome == REPRISE_OK);

    reprise_call_json(client, "transfer", "{\"from\": 0, \"to\": 1, \"amount\": 30}", 0);
    const reprise_change *change = next(client, REPRISE_UPDATED)->changes;
    REQUIRE(change->kind == REPRISE_UPDATE && change->declared == -1 && is(change->table, "account"));
    REQUIRE(is_json(change->type, change->before, "{\"id\":1,\"balance\":100}"));
    REQUIRE(is_json(change->type, change->after, "{\"id\":1,\"balance\":130}") && is_json("u32", change->key, "1"));
    event = next(client, REPRISE_SETTLED);
    REQUIRE(event->outcome == REPRISE_OK && event->position > 0 && is(event->type, "{}"));

    reprise_call_json(client, "transfer", "{\"from\": 0, \"to\": 1, \"amount\": 300}", 0);
    event = next(client, REPRISE_SETTLED);
    REQUIRE(event->outcome == REPRISE_FAILED && is(event->error.failure, "Error"));
    require_error(event, "reducer_failed", "not enough money");

    reprise_set_view(client, NULL, 0);
    event = next(client, REPRISE_UPDATED);
    REQUIRE(event->changes->kind == REPRISE_DELETE && event->result_count == 1 && event->results->type == NULL);
    REQUIRE(next(client, REPRISE_SETTLED)->outcome == REPRISE_OK);
}

int main(int count, const char *const *arguments) {
    reprise_options options = {0};
    options.abi = REPRISE_ABI;
    options.world = "bank";
    options.nodes = arguments + 1;
    options.node_count = (size_t)count - 1;

    give_no_client();
    give_bad_values();
    give_bad_options(options);
    reprise_destroy(reprise_connect(&options));

    reprise_client *client = reprise_connect(&options);
    play(client);
    make_bad_requests(client);
    reprise_close(client);
    REQUIRE(next(client, REPRISE_CLOSED)->error.code == NULL);
    require_refused(client, reprise_call(client, "open", NULL, 0, 0), "session_expired", "closed");
    reprise_destroy(client);
    return 0;
}
