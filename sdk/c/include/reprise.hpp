// The Reprise client for C++17 and later, which the bindings from `reprise generate --language cpp` build on.
//
// It needs neither exceptions nor RTTI. Rows change and callbacks run only inside `poll`, on the thread that calls it.

#pragma once

#include <map>

#include "reprise.h"
#include "reprise/interpolator.hpp"
#include "reprise/table.hpp"

namespace reprise {

/// `reprise_options` says what each means. Empty text is none.
struct Options {
    std::string world;
    std::vector<std::string> nodes;
    std::string token = {}, fresh_token = {}, authority = {};
    bool discover = true, timestamps = false;
    std::uint32_t ping_after_ms = 0, leave_after_ms = 0, idle_ms = 0;
};

/// `reprise_error` says what each means. With no code, nothing is wrong.
struct Error {
    std::string code, message, failure = {};
    std::uint32_t retry_after_ms = 0;

    explicit operator bool() const { return !code.empty(); }

    /// The variant of a typed error with which a reducer failed, if it is one of these.
    template <class Enum> std::optional<Enum> as() const {
        reprise_error raw{code.c_str(), message.c_str(), message.size(), failure.c_str(), retry_after_ms};
        std::vector<std::uint8_t> packed(message.size() + 2);
        for (const char *name : Described<Enum>::names) {
            std::string variant = std::string(Described<Enum>::family) + "." + name;
            std::ptrdiff_t size = reprise_read_refusal(&raw, variant.c_str(), &packed[1], packed.size() - 1);
            Enum found{};
            if (size >= 0 && reprise::unpack(packed.data(), static_cast<std::size_t>(size) + 1, found)) return found;
            packed[0]++;
        }
        return std::nullopt;
    }
};

/// What came of a request. Unless it is true, it has an error and no value.
template <class T> struct Result {
    reprise_outcome outcome = REPRISE_OK;
    std::uint64_t position = 0;
    Error error = {};
    T value{};

    explicit operator bool() const { return outcome == REPRISE_OK; }
};

/// The end of an update.
struct Update {
    std::uint64_t position;
    /// The view had to be reloaded. Its rows are right, but events since the last update are lost.
    bool missed_events;
};

/// The rows of a query that names columns or totals.
struct Rows {
    /// The text of their type, which is empty while a live query is not in the view.
    std::string type;
    std::vector<std::string> packed;
    /// If it is live with `EVERY`, the position at which it last had these rows.
    std::optional<std::uint64_t> sampled_at;

    /// Each row as a tuple of its columns. There is no answer if those have other types.
    template <class... Columns> std::optional<std::vector<std::tuple<Columns...>>> as() const {
        using Row = std::tuple<Columns...>;
        return unpacked_if<Row>(without_names(type) == without_names(Codec<Row>::type()));
    }

    /// The same as a table's rows, for a query with `every`. There is none if the columns have other names.
    template <class Row> std::optional<std::vector<Row>> as_rows() const {
        return unpacked_if<Row>(type == Codec<Row>::type());
    }

    static Rows of(const reprise_rows &raw) {
        Rows rows{raw.type ? raw.type : "", {}, raw.is_sampled ? std::optional(raw.sampled_at) : std::nullopt};
        for (std::size_t place = 0; place < raw.count; place++) {
            rows.packed.emplace_back(raw.rows[place].data, raw.rows[place].data + raw.rows[place].size);
        }
        return rows;
    }

  private:
    template <class Row> std::optional<std::vector<Row>> unpacked_if(bool fits) const {
        if (!type.empty() && !fits) return std::nullopt;
        std::vector<Row> rows(packed.size());
        for (std::size_t place = 0; place < rows.size(); place++) {
            reprise::unpack(reinterpret_cast<const std::uint8_t *>(packed[place].data()), packed[place].size(),
                            rows[place]);
        }
        return rows;
    }

    /// `{id: u32, at: {x: f32}}` becomes `{u32, {f32}}`.
    static std::string without_names(const std::string &type) {
        std::string plain;
        for (std::size_t place = 0; place < type.size(); place++) {
            if (type.compare(place, 2, ": ") != 0) {
                plain += type[place];
                continue;
            }
            while (!plain.empty() && plain.back() != '{' && plain.back() != ' ') plain.pop_back();
            place++;
        }
        return plain;
    }
};

class Client;

/// A request that has been made, whether or not the game asks what comes of it.
template <class T> class Pending {
  public:
    /// Has a later `poll` call back once. Call it before the next `poll`, and at most once.
    void then(std::function<void(const Result<T> &)> callback) const;

  private:
    friend class Client;
    using Read = bool (*)(const reprise_event &, T &);

    Pending(Client *owner, std::uint64_t number, Read reader) : client(owner), request(number), read(reader) {}

    Client *client;
    std::uint64_t request;
    Read read;
};

/// A player's connection to a world. It connects when it is made, and must not be destroyed by its own callback.
class Client {
  public:
    /// `on_connected` takes the node's URL, and comes again after each `on_disconnected`.
    Signal<std::string> on_connected;
    Signal<Error> on_disconnected, on_waiting, on_view_lost;
    Signal<std::string, Error> on_query_lost;
    /// After an update's rows and events.
    Signal<Update> on_update;
    /// The text and the rows of a live query that names columns or totals, whenever they have changed.
    Signal<std::string, Rows> on_result;
    /// It has stopped for good. There is no error if the game asked for that.
    Signal<Error> on_closed;

    /// How long the calls that follow may keep trying. With 0, they do until they know.
    std::uint32_t call_timeout_ms = 0;

    explicit Client(const Options &options) : Client(options, {}, {}) {}
    Client(const Client &) = delete;
    Client &operator=(const Client &) = delete;
    virtual ~Client() { reprise_destroy(handle); }

    /// Call it once a frame. It takes what has come, after waiting up to this long for something.
    /// It then throws the first thing that a callback threw. From inside a callback, it does nothing.
    void poll(std::uint32_t wait_ms = 0) {
        if (std::exchange(is_polling, true)) return;
        for (auto &[request, error] : std::exchange(refused, {})) {
            reprise_event event{};
            event.outcome = REPRISE_REFUSED;
            event.request = request;
            event.error = {error.code.c_str(), error.message.c_str(), error.message.size(), nullptr, 0};
            settle(event);
            wait_ms = 0;
        }
        for (std::size_t count = reprise_wait(handle, wait_ms); count > 0; count--) hear(*reprise_poll(handle));
        is_polling = false;
        caller.rethrow();
    }

    /// Who the player is, and the token that signs in as them again, once the client has connected.
    const Identity &identity() const { return player; }
    const std::string &token() const { return players_token; }

    /// Where the view stands.
    std::uint64_t position() const { return view_position; }

    /// The world's time at the latest update that has been polled, if the options ask for timestamps.
    std::optional<Timestamp> updated_at() const { return known(updated_us); }

    /// `reprise_clock` says what these three mean.
    std::optional<Timestamp> now() const { return known(reprise_read_clock(handle, 0).now_us); }
    std::optional<Timestamp> render_time(Duration delay) const {
        return known(reprise_read_clock(handle, delay.microseconds).render_us);
    }
    std::optional<Duration> round_trip() const {
        auto microseconds = static_cast<std::uint64_t>(reprise_read_clock(handle, 0).round_trip_us);
        return microseconds == 0 ? std::nullopt : std::optional(Duration{microseconds});
    }

    /// Each of these three changes the view wholly or not at all. When it is done, the rows are in the tables.
    Pending<Unit> subscribe(const std::vector<Sql> &queries) { return change_view(queries, {}); }
    Pending<Unit> unsubscribe(const std::vector<Sql> &queries) { return change_view({}, queries); }
    Pending<Unit> set_view(const std::vector<Sql> &queries) {
        Texts all(queries);
        if (!all.problem.empty()) return refuse<Unit>("bad_query", all.problem);
        return {this, reprise_set_view(handle, all.texts.data(), all.texts.size()), read_value<Unit>};
    }

    Pending<Unit> change_view(const std::vector<Sql> &add, const std::vector<Sql> &remove) {
        Texts added(add), removed(remove);
        if (!(added.problem + removed.problem).empty())
            return refuse<Unit>("bad_query", added.problem + removed.problem);
        return {this, reprise_change_view(handle, added.texts.data(), add.size(), removed.texts.data(), remove.size()),
                read_value<Unit>};
    }

    /// The rows of a live query that names columns or totals, by its text. They last until the next `poll`.
    const Rows &result(const std::string &sql) const {
        static const Rows none{};
        auto found = results.find(sql);
        return found == results.end() ? none : found->second;
    }

    /// These two run a query once. It sees every write that was acknowledged before it began.
    template <class Row> Pending<std::vector<Row>> fetch(const Query<Row> &rows) {
        return ask<std::vector<Row>>(rows, Shape<Row>::name, [](const reprise_event &event, std::vector<Row> &found) {
            found.resize(event.results->count);
            const reprise_bytes *packed = event.results->rows;
            for (Row &row : found) reprise::unpack(packed->data, packed->size, row), packed++;
            return true;
        });
    }

    Pending<Rows> query(const Sql &sql) {
        return ask<Rows>(sql, nullptr,
                         [](const reprise_event &event, Rows &rows) { return rows = Rows::of(*event.results), true; });
    }

    /// Runs a reducer once. The bindings use it, and it checks no types.
    template <class T, class... Arguments> Pending<T> call(const char *reducer, const Arguments &...arguments) {
        Writer out;
        (reprise::write(out, arguments), ...);
        if (out.problem)
            return refuse<T>("bad_arguments", std::string("an argument of `") + reducer + "` " + out.problem);
        auto *packed = reinterpret_cast<const std::uint8_t *>(out.bytes.data());
        return {this, reprise_call(handle, reducer, packed, out.bytes.size(), call_timeout_ms), read_value<T>};
    }

    /// Returns false unless the options had a `fresh_token`.
    bool set_fresh_token(const std::string &fresh) { return reprise_set_fresh_token(handle, fresh.c_str()); }

    /// Sends the calls that were just made, and says goodbye. `on_closed` follows.
    void close() { reprise_close(handle); }

  protected:
    Client(const Options &options, const std::vector<reprise_table> &tables,
           const std::vector<reprise_member> &reducers) {
        std::vector<const char *> nodes;
        for (const std::string &node : options.nodes) nodes.push_back(node.c_str());
        auto given = [](const std::string &text) { return text.empty() ? nullptr : text.c_str(); };
        reprise_options raw{};
        raw.abi = REPRISE_ABI;
        raw.world = options.world.c_str();
        raw.nodes = nodes.data(), raw.node_count = nodes.size();
        raw.token = given(options.token), raw.fresh_token = given(options.fresh_token);
        raw.authority = given(options.authority);
        raw.only_given_nodes = !options.discover, raw.timestamps = options.timestamps;
        raw.ping_after_ms = options.ping_after_ms, raw.leave_after_ms = options.leave_after_ms;
        raw.idle_ms = options.idle_ms;
        raw.tables = tables.data(), raw.table_count = tables.size();
        raw.reducers = reducers.data(), raw.reducer_count = reducers.size();
        handle = reprise_connect(&raw);
    }

    template <class Row> static reprise_table declare() {
        using Of = Shape<Row>;
        return {Of::name, Of::columns, std::size(Of::columns), Of::key, std::size(Of::key) - 1};
    }

    /// One for each table that was declared, in the same order.
    std::vector<detail::Sink *> sinks;

  private:
    template <class> friend class Pending;

    /// Queries as C takes them, which would end one early at a zero.
    struct Texts {
        std::vector<const char *> texts;
        std::string problem;

        explicit Texts(const std::vector<Sql> &queries) {
            for (const Sql &sql : queries) {
                texts.push_back(sql.text.c_str());
                if (sql.text.find('\0') != std::string::npos) problem = "a query's text has a zero byte";
                if (!sql.problem.empty()) problem = sql.problem;
            }
        }
    };

    reprise_client *handle = nullptr;
    detail::Caller caller;
    bool is_polling = false;
    Identity player;
    std::string players_token;
    std::uint64_t view_position = 0;
    std::int64_t updated_us = 0;
    std::map<std::string, Rows> results;
    std::unordered_map<std::uint64_t, std::function<void(const reprise_event &)>> waiting;
    /// The requests that were never made. Their numbers count down, and so are none of the library's.
    std::vector<std::pair<std::uint64_t, Error>> refused;
    std::uint64_t last_refused = 0;

    static std::optional<Timestamp> known(std::int64_t time_us) {
        return time_us == 0 ? std::nullopt : std::optional(Timestamp{time_us});
    }

    static Error error_of(const reprise_error &raw) {
        if (!raw.code) return {};
        return {raw.code, std::string(raw.message, raw.message_size), raw.failure ? raw.failure : "",
                raw.retry_after_ms};
    }

    template <class T> static bool read_value(const reprise_event &event, T &value) {
        return reprise::unpack(event.value.data, event.value.size, value);
    }

    template <class T> Pending<T> refuse(const char *code, const std::string &message) {
        refused.emplace_back(--last_refused, Error{code, message});
        return {this, last_refused, nullptr};
    }

    template <class T> Pending<T> ask(const Sql &sql, const char *table, typename Pending<T>::Read read) {
        std::string problem = Texts({sql}).problem;
        if (!problem.empty()) return refuse<T>("bad_query", problem);
        return {this, reprise_query(handle, sql.text.c_str(), table), read};
    }

    void hear(const reprise_event &event) {
        Error error = error_of(event.error);
        switch (event.kind) {
        case REPRISE_CONNECTED:
            reprise::unpack(event.identity, sizeof event.identity, player);
            players_token = event.token;
            return on_connected.raise(caller, event.text);
        case REPRISE_DISCONNECTED: return on_disconnected.raise(caller, error);
        case REPRISE_WAITING: return on_waiting.raise(caller, error);
        case REPRISE_UPDATED: return update(event);
        case REPRISE_SETTLED: return settle(event);
        case REPRISE_VIEW_LOST: return on_view_lost.raise(caller, error);
        case REPRISE_QUERY_LOST: return on_query_lost.raise(caller, event.text, error);
        case REPRISE_CLOSED: return on_closed.raise(caller, error);
        }
    }

    void settle(const reprise_event &event) {
        if (auto waiter = waiting.extract(event.request)) caller.call(waiter.mapped(), event);
    }

    void update(const reprise_event &event) {
        const reprise_change *changes_end = event.changes + event.change_count;
        const reprise_rows *results_end = event.results + event.result_count;
        view_position = event.position;
        updated_us = event.time_us;
        for (auto *it = event.changes; it != changes_end; it++) {
            if (it->declared >= 0) sinks[static_cast<std::size_t>(it->declared)]->apply(*it);
        }
        for (auto *it = event.results; it != results_end; it++) {
            if (it->type) results[it->sql] = Rows::of(*it);
            else results.erase(it->sql);
        }

        for (auto *it = event.changes; it != changes_end; it++) {
            if (it->declared >= 0) sinks[static_cast<std::size_t>(it->declared)]->announce(*it, caller);
        }
        for (auto *it = event.results; it != results_end; it++) on_result.raise(caller, it->sql, result(it->sql));
        on_update.raise(caller, {event.position, event.missed_events});
    }
};

template <class T> void Pending<T>::then(std::function<void(const Result<T> &)> callback) const {
    if (!callback) return;
    client->waiting[request] = [reader = read, told = std::move(callback)](const reprise_event &event) {
        Result<T> result{event.outcome, event.position, Client::error_of(event.error)};
        if (result && !reader(event, result.value)) {
            result = {REPRISE_UNKNOWN, event.position, {"outdated_client", "its result is of another type"}};
        }
        told(result);
    };
}

} // namespace reprise
