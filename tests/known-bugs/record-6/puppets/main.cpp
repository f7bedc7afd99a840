// Does what each line of its input says, and prints all that its clients are told. See ../puppets.py.
#include <deque>
#include <iostream>
#include <memory>
#include <mutex>
#include <sstream>
#include <thread>

#include "world.hpp"

using std::string, std::to_string;
using Words = std::vector<string>;
static std::map<string, std::unique_ptr<Bindings::World>> worlds;

template <class... Told> static void say(const string &id, const Told &...told) {
    std::cout << id;
    ((std::cout << '\t' << told), ...) << std::endl;
}

static Words split(const string &text, char gap) {
    Words words;
    std::istringstream in(text);
    for (string word; std::getline(in, word, gap);) words.push_back(word);
    return words;
}

static string pairs(const reprise::Rows &rows) {
    string text;
    auto found = rows.as<std::uint32_t, std::uint32_t>();
    for (auto [id, value] : found.value()) text += to_string(id) + ":" + to_string(value) + ",";
    return text;
}

static string hex(const reprise::Identity &identity) {
    reprise::Writer out;
    reprise::write(out, identity);
    string text;
    for (unsigned char byte : out.bytes) text += {"0123456789abcdef"[byte / 16], "0123456789abcdef"[byte % 16]};
    return text;
}

static void open(string id, const Words &words, char **results) {
    reprise::Options options{words[2], split(words[3], ',')};
    options.discover = words[4] == "1", options.timestamps = true;
    auto *world = (worlds[id] = std::make_unique<Bindings::World>(options)).get();
    world->events.moved.on_event([=](auto &it) { say(id, "event", it.n); });
    world->on_update([=](auto &it) {
        string rows;
        for (auto &row : world->tables.purse) rows += to_string(row.id) + ":" + to_string(row.zone) + ":" + to_string(row.gold) + ",";
        auto &sampled = world->result(results[2]);
        say(id, "update", it.position, it.missed_events, rows, pairs(world->result(results[1])), pairs(sampled),
            sampled.sampled_at.value_or(0), world->updated_at().value_or(reprise::Timestamp{}).microseconds);
    });
    world->on_connected([=](auto &url) { say(id, "connected", url, hex(world->identity())); });
    world->on_waiting([=](auto &error) { say(id, "waiting", error.retry_after_ms); });
    world->on_disconnected([=](auto &error) { say(id, "disconnected", error.code, error.message); });
    world->on_view_lost([=](auto &error) { say(id, "lost", error.code, error.message); });
    world->on_query_lost([=](auto &, auto &error) { say(id, "lost", error.code, error.message); });
    world->on_closed([=](auto &error) { say(id, "closed", error.code, error.message); });
}

static void obey(const Words &words, char **results) {
    string id = words[0], verb = words[1], number = words[2];
    if (verb == "open") open(id, words, results);
    auto &world = *worlds[id];
    auto refused = [=](auto &error) { say(id, "refused", number, error.code, error.message); };
    auto given = [&](int place) { return static_cast<std::uint32_t>(std::stoul(words[3 + place])); };
    if (verb == "close") world.close();
    if (verb == "view")
        world.set_view({words.begin() + 3, words.end()}).then([=](auto &it) { it ? say(id, "viewed", number) : refused(it.error); });
    if (verb == "query")
        world.query(words[3]).then([=](auto &it) { it ? say(id, "rows", number, it.position, pairs(it.value)) : refused(it.error); });
    if (verb == "call") {
        world.call_timeout_ms = given(5);
        world.reducers.act(given(0), given(1), given(2), given(3), given(4)).then([=](auto &it) {
            const char *outcomes[] = {"committed", "failed", "refused", "unknown"};
            say(id, "verdict", number, outcomes[it.outcome], it.position, it.value, it.error.code, it.error.message.substr(0, it.error.message.find('\n')));
        });
    }
}

int main(int, char **results) {
    static std::mutex guard;
    static std::deque<string> lines;
    std::cin.tie(nullptr);
    std::thread([] {
        for (string line; std::getline(std::cin, line);) {
            std::lock_guard held(guard);
            lines.push_back(line);
        }
        std::_Exit(0);
    }).detach();
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(8))) {
        guard.lock();
        auto taken = std::exchange(lines, {});
        guard.unlock();
        for (auto &line : taken) obey(split(line, '\t'), results);
        for (auto &world : worlds) world.second->poll();
    }
}
