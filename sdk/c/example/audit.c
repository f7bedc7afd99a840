/* Prints the bank's accounts as JSON, with no bindings. It takes the URLs of some nodes. */

#include <reprise.h>
#include <stdio.h>

int main(int count, const char *const *arguments) {
    const reprise_options options = {
        .abi = REPRISE_ABI, .world = "bank", .nodes = arguments + 1, .node_count = (size_t)count - 1};
    reprise_client *client = reprise_connect(&options);
    reprise_query(client, "SELECT * FROM account ORDER BY id LIMIT 10", NULL);

    const reprise_event *event = NULL;
    while (!event || event->kind != REPRISE_SETTLED) {
        reprise_wait(client, 100);
        event = reprise_poll(client);
    }

    int status = event->outcome == REPRISE_OK ? 0 : 1;
    if (status != 0) fprintf(stderr, "%s\n", event->error.message);
    for (size_t place = 0; status == 0 && place < event->results->count; place++) {
        char json[256] = "";
        reprise_to_json(event->results->type, event->results->rows[place], json, sizeof json);
        puts(json);
    }
    reprise_destroy(client);
    return status;
}
