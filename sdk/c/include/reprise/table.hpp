// The rows in the view, unpacked, and the game's callbacks for them.

#pragma once

#include <functional>
#include <list>
#include <unordered_map>
#include <unordered_set>

#if defined(__cpp_exceptions) || defined(_CPPUNWIND)
#include <exception>
#define REPRISE_HAS_EXCEPTIONS
#endif

#include "../reprise.h"
#include "query.hpp"

namespace reprise {

namespace detail {

/// Runs the game's code. What that throws stops neither the client nor the other callbacks, and is thrown again later.
class Caller {
  public:
    template <class Callback, class... Arguments> void call(const Callback &callback, const Arguments &...arguments) {
#ifdef REPRISE_HAS_EXCEPTIONS
        try {
            callback(arguments...);
        } catch (...) {
            if (!thrown) thrown = std::current_exception();
        }
#else
        callback(arguments...);
#endif
    }

    void rethrow() {
#ifdef REPRISE_HAS_EXCEPTIONS
        if (thrown) std::rethrow_exception(std::exchange(thrown, nullptr));
#endif
    }

  private:
#ifdef REPRISE_HAS_EXCEPTIONS
    std::exception_ptr thrown;
#endif
};

/// Where an update's changes to one table go. All are applied, and then each is announced, in the same order.
class Sink {
  public:
    Sink() = default;
    Sink(const Sink &) = delete;
    Sink &operator=(const Sink &) = delete;

    virtual void apply(const reprise_change &change) = 0;
    virtual void announce(const reprise_change &change, Caller &caller) = 0;

  protected:
    ~Sink() = default;
};

} // namespace detail

/// Callbacks, which run inside `Client::poll`. Call it with one to add that.
template <class... Arguments> class Signal {
  public:
    /// Returns a number for `remove`.
    std::uint64_t operator()(std::function<void(const Arguments &...)> callback) {
        bool is_empty = !callback;
        entries.push_back({++last, is_empty, std::move(callback)});
        return last;
    }

    /// It may be called from any callback, even that one.
    void remove(std::uint64_t number) {
        for (Entry &entry : entries) entry.is_removed = entry.is_removed || entry.number == number;
    }

    void raise(detail::Caller &caller, const Arguments &...arguments) {
        std::uint64_t newest = last;
        for (auto entry = entries.begin(); entry != entries.end() && entry->number <= newest;) {
            if (!entry->is_removed) caller.call(entry->callback, arguments...);
            entry = entry->is_removed ? entries.erase(entry) : std::next(entry);
        }
    }

  private:
    struct Entry {
        std::uint64_t number;
        bool is_removed;
        std::function<void(const Arguments &...)> callback;
    };

    std::list<Entry> entries;
    std::uint64_t last = 0;
};

/// The rows of one table that are in the view, in no particular order. It is also the query for all of that table.
/// A row stays at its address, and is changed there, until it leaves the view.
template <class Row> class Table : public Query<Row>, public detail::Sink {
    using Rows = std::unordered_map<std::string, Row>;

  public:
    /// These come once the whole update is in the tables. The second row of an update is what it was.
    Signal<Row> on_insert, on_delete;
    Signal<Row, Row> on_update;

    struct Iterator {
        using iterator_category = std::forward_iterator_tag;
        using value_type = Row;
        using difference_type = std::ptrdiff_t;
        using pointer = const Row *;
        using reference = const Row &;

        typename Rows::const_iterator place;

        const Row &operator*() const { return place->second; }
        const Row *operator->() const { return &place->second; }
        Iterator &operator++() { return ++place, *this; }
        Iterator operator++(int) { return {place++}; }
        bool operator==(const Iterator &other) const { return place == other.place; }
        bool operator!=(const Iterator &other) const { return place != other.place; }
    };

    Iterator begin() const { return {rows.begin()}; }
    Iterator end() const { return {rows.end()}; }
    std::size_t size() const { return rows.size(); }

  protected:
    using KeyOf = std::string (*)(const Row &);

    ~Table() = default;

    const Row *find(const std::string &primary_key) const {
        auto found = rows.find(primary_key);
        return found == rows.end() ? nullptr : &found->second;
    }

    /// An index is built when it is first used, and kept up from then on.
    std::vector<const Row *> matching(std::size_t number, KeyOf key_of, const std::string &wanted) const {
        auto [place, is_new] = indexes.try_emplace(number, Index{key_of, {}});
        auto &groups = place->second.groups;
        for (auto row = begin(); is_new && row != end(); ++row) groups[key_of(*row)].insert(&*row);
        auto group = groups.find(wanted);
        return group == groups.end() ? std::vector<const Row *>()
                                     : std::vector(group->second.begin(), group->second.end());
    }

    static const Row *only(const std::vector<const Row *> &found) { return found.empty() ? nullptr : found[0]; }

  private:
    struct Index {
        KeyOf key_of;
        std::unordered_map<std::string, std::unordered_set<const Row *>> groups;
    };

    /// A change that has been applied, and is to be announced.
    struct Applied {
        Row before;
        const Row *after;
    };

    Rows rows;
    mutable std::unordered_map<std::size_t, Index> indexes;
    std::vector<Applied> applied;
    std::size_t announced = 0;
    std::string key;

    void apply(const reprise_change &change) final {
        key.assign(reinterpret_cast<const char *>(change.key.data), change.key.size);
        Row &row = rows[key];
        const Row &before = applied.emplace_back(Applied{std::exchange(row, Row{}), &row}).before;
        if (change.kind != REPRISE_DELETE) reprise::unpack(change.after.data, change.after.size, row);

        for (auto &entry : indexes) {
            Index &index = entry.second;
            std::optional<std::string> from, to;
            if (change.kind != REPRISE_INSERT) from = index.key_of(before);
            if (change.kind != REPRISE_DELETE) to = index.key_of(row);
            if (from == to) continue;
            if (from && (index.groups[*from].erase(&row), index.groups[*from].empty())) index.groups.erase(*from);
            if (to) index.groups[*to].insert(&row);
        }
        if (change.kind == REPRISE_DELETE) rows.erase(key);
    }

    void announce(const reprise_change &change, detail::Caller &caller) final {
        const Applied &it = applied[announced++];
        if (change.kind == REPRISE_INSERT) on_insert.raise(caller, *it.after);
        if (change.kind == REPRISE_UPDATE) on_update.raise(caller, *it.after, it.before);
        if (change.kind == REPRISE_DELETE) on_delete.raise(caller, it.before);
        if (announced == applied.size()) applied.clear(), announced = 0;
    }
};

/// A stream of events, which are not kept. It is also the query for all of them.
template <class Row> class Events final : public Query<Row>, public detail::Sink {
  public:
    Signal<Row> on_event;

  private:
    void apply(const reprise_change &) override {}

    void announce(const reprise_change &change, detail::Caller &caller) override {
        Row event{};
        reprise::unpack(change.after.data, change.after.size, event);
        on_event.raise(caller, event);
    }
};

} // namespace reprise
