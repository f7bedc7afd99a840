// The C++ client's player. `../README.md` has the commands that it obeys, and the lines that it prints.

#include <condition_variable>
#include <deque>
#include <iostream>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <thread>

#include "world.hpp"

using namespace Bindings;
using reprise::Result;
using Words = std::vector<std::string>;

namespace {

const char *const TOTALS = "SELECT COUNT(*) AS pieces, SUM(worth) AS worth FROM piece WHERE zone = 1";
const char *const WORTHS = "SELECT worth, slot, name FROM piece WHERE zone = 1";

/// What follows `error` in an answer.
struct Trouble {
    std::string words;
};

/// The story has ended in the middle of a command.
struct Ended {};

struct Sulk {};

/// The lines of standard input, which a thread reads so that the player can go on polling.
class Commands {
  public:
    ~Commands() { reader.join(); }

    std::optional<std::string> next() {
        std::unique_lock lock(mutex);
        came.wait_for(lock, std::chrono::milliseconds(2), [&] { return !lines.empty(); });
        if (lines.empty()) return std::nullopt;
        std::string line = std::move(lines.front());
        lines.pop_front();
        return line;
    }

    bool have_ended() {
        std::lock_guard lock(mutex);
        return has_ended;
    }

  private:
    std::mutex mutex;
    std::condition_variable came;
    std::deque<std::string> lines;
    bool has_ended = false;
    std::thread reader{[this] {
        for (std::string line; std::getline(std::cin, line); came.notify_one()) {
            std::lock_guard lock(mutex);
            lines.push_back(line);
        }
        std::lock_guard lock(mutex);
        has_ended = true;
    }};
};

void say(const std::string &line) { std::cout << line << std::endl; }

Words split(const std::string &text, char mark) {
    Words words(1);
    for (char letter : text) {
        if (letter == mark) words.emplace_back();
        else words.back() += letter;
    }
    return words;
}

std::string join(const Words &words, const char *mark) {
    std::string text;
    for (const std::string &word : words) text += (&word == &words[0] ? "" : mark) + word;
    return text;
}

std::uint32_t number(const std::string &word) { return static_cast<std::uint32_t>(std::stoul(word)); }

std::string show(const Piece &piece) {
    return std::to_string(piece.tag) + "/" + std::to_string(piece.zone) + "/" + std::to_string(piece.worth);
}

Words by_tag(std::vector<const Piece *> pieces) {
    std::sort(pieces.begin(), pieces.end(), [](auto *left, auto *right) { return left->tag < right->tag; });
    Words shown;
    for (const Piece *piece : pieces) shown.push_back(show(*piece));
    return shown;
}

template <class T> std::string outcome_of(const Result<T> &result) {
    if (result.outcome == REPRISE_FAILED) return "failed " + result.error.message;
    return (result.outcome == REPRISE_REFUSED ? "refused " : "unknown ") + result.error.code;
}

Sample invention() {
    Sample it;
    it.id = 1;
    it.class_ = true;
    it.byte = 200;
    it.short_ = 60'000;
    it.long_ = 18'000'000'000'000'000'001U;
    it.tiny = -100;
    it.small = -30'000;
    it.int_ = -2'000'000'000;
    it.large = -9'000'000'000'000'000'001;
    it.float_ = 0.1F;
    it.double_ = -1.5e300;
    it.type = "\uFEFFit's 🏮";
    it.blob = {{0, 255, 7}};
    it.sample = {0x8000'0000'0000'0001, 2};
    it.time = {-5};
    it.span = {1'500'000};
    it.maybe = 0;
    it.mood = Mood::Wild;
    it.figure = Figure::of<Figure::Path>(std::vector<Point>{{1.5F, -2.0F}});
    it.pair = {9, Mood::Calm};
    it.grid = {{}, {std::nullopt, Figure::of<Figure::Nothing>(), Figure::of<Figure::Circle>(3U)}};
    return it;
}

class Player {
  public:
    void play() {
        while (!commands.have_ended()) {
            poll(0);
            std::optional<std::string> line = commands.next();
            if (!line) continue;
            Words words = split(*line, ' ');
            try {
                Words answer = obey(words[0], Words(words.begin() + 1, words.end()));
                answer.insert(answer.begin(), "ok");
                say(join(answer, " "));
            } catch (const Trouble &trouble) {
                say("error " + trouble.words);
            } catch (const Ended &) {
                return;
            }
        }
    }

  private:
    Commands commands;
    reprise::Options options;
    std::unique_ptr<World> world;
    bool has_connected = false;
    std::optional<reprise::Error> end;

    void poll(std::uint32_t wait_ms) {
        try {
            if (world) world->poll(wait_ms);
        } catch (const Sulk &) {
        }
    }

    template <class IsDone> void poll_until(IsDone is_done) {
        while (!is_done()) {
            if (commands.have_ended()) throw Ended{};
            poll(5);
        }
    }

    template <class T> Result<T> settled(reprise::Pending<T> pending) {
        std::optional<Result<T>> result;
        pending.then([&](const Result<T> &it) { result = it; });
        poll_until([&] { return result.has_value(); });
        return *result;
    }

    template <class T> T answered(reprise::Pending<T> pending) {
        Result<T> result = settled(pending);
        return result ? result.value : throw Trouble{result.error.code};
    }

    template <class T> T committed(reprise::Pending<T> pending) {
        Result<T> result = settled(pending);
        return result ? result.value : throw Trouble{outcome_of(result)};
    }

    Words obey(const std::string &command, const Words &words) {
        if (command == "trust") options.authority = words[0];
        else if (command == "confine") options.discover = false;
        else if (command == "timed") options.timestamps = true;
        else if (command == "spare") options.fresh_token = words[0];
        else if (command == "seed") std::srand(1);
        else if (command == "connect") return connect(words);
        else if (command == "view") answered(world->set_view(queries(words)));
        else if (command == "subscribe") answered(world->subscribe(queries(words)));
        else if (command == "unsubscribe") answered(world->unsubscribe(queries(words)));
        else if (command == "place")
            committed(world->reducers.place(number(words[0]), number(words[1]), std::stoll(words[2])));
        else if (command == "stumble") committed(world->reducers.stumble(join(words, " ")));
        else if (command == "bump") bump(number(words[0]), words.size() > 1 ? number(words[1]) : 0);
        else if (command == "fetch") fetch(number(words[0]));
        else if (command == "invent") committed(world->reducers.store(1, invention()));
        else if (command == "copy") copy(number(words[0]), number(words[1]));
        else if (command == "sulk") sulk();
        else if (command == "close") close(words.empty() ? 0 : number(words[0]));
        else return answer(command, words);
        return {};
    }

    Words answer(const std::string &command, const Words &words) {
        if (command == "pieces") return pieces();
        if (command == "labels") return labels();
        if (command == "clock") return clock();
        if (command == "glide") return glide(words);
        if (command == "look") return look(number(words[0]), number(words[1]));
        if (command == "haggle") return haggle(number(words[0]));
        if (command == "match") return alike(*world->tables.sample.get(number(words[0])));
        if (command == "garble") return garble();
        if (command == "misuse") return misuse();
        if (command == "overflow") return overflow();
        if (command == "edges") return edges();
        if (command == "richest") return richest();
        if (command == "occupied") return occupied(words);
        if (command == "zones") return zones(query(words[0]).text);
        if (command == "rows") return rows(query(words[0]).text);
        if (command == "results") return results();
        if (command != "count") throw std::logic_error("cannot " + command);
        auto rows = answered(world->query("SELECT COUNT(*) AS pieces FROM piece")).as<std::uint64_t>();
        return {std::to_string(std::get<0>(rows.value().at(0)))};
    }

    Words connect(const Words &words) {
        options.nodes = split(words[0], ',');
        options.world = words[1];
        options.token = words[2] == "-" || words[2] == "empty" ? "" : words[2];
        options.ping_after_ms = options.leave_after_ms = options.idle_ms = words[3] == "patient" ? 600'000 : 0;
        world = std::make_unique<World>(options);
        has_connected = false, end = std::nullopt;
        listen();
        poll_until([&] { return has_connected || end; });
        if (has_connected) return {world->identity().to_string(), world->token()};
        say("unserved " + end->message);
        throw Trouble{end->code};
    }

    void listen() {
        auto &pieces = world->tables.piece;
        pieces.on_insert([](const Piece &row) { say("insert " + show(row)); });
        pieces.on_update(
            [](const Piece &row, const Piece &before) { say("update " + show(before) + " " + show(row)); });
        pieces.on_delete([](const Piece &row) { say("delete " + show(row)); });
        world->events.tick.on_event([](const Tick &tick) { say("tick " + std::to_string(tick.count)); });
        world->on_update([](const reprise::Update &update) { say(update.missed_events ? "reloaded" : "moved"); });
        world->on_connected([this](const std::string &url) {
            if (std::exchange(has_connected, true)) say("connected " + url);
        });
        world->on_disconnected([](const reprise::Error &) { say("disconnected"); });
        world->on_query_lost([](const std::string &, const reprise::Error &error) { say("spoilt " + error.code); });
        world->on_view_lost([](const reprise::Error &error) { say("lost " + error.code); });
        world->on_closed([this](const reprise::Error &error) {
            end = error;
            if (has_connected) say("closed " + (error ? error.code : "asked"));
        });
    }

    reprise::Sql query(std::string word) const {
        if (word.rfind("SELECT+", 0) == 0) return std::replace(word.begin(), word.end(), '+', ' '), word;
        using Of = PieceColumns;
        const Tables &tables = world->tables;
        Words parts = split(word + ":0", ':');
        const std::string &name = parts[0];
        std::uint32_t given = number(parts[1]);
        auto zone = tables.piece.where(Of::zone.eq(given));
        auto top = tables.piece.order_by_descending(Of::worth).limit(given);
        if (name == "zone") return zone;
        if (name == "rich")
            return tables.piece.where((Of::worth.gt(given) || Of::worth.lt(-1000)) && !Of::zone.among({8, 9}));
        if (name == "labels") return tables.label.join(zone, LabelColumns::tag, Of::tag);
        if (name == "champions") return tables.label.join(top, LabelColumns::tag, Of::tag);
        if (name == "labelled") return tables.piece.join(tables.label, Of::tag, LabelColumns::tag).every({100'000});
        if (name == "tally") return tables.tally.where(TallyColumns::owner.is_caller());
        if (name == "ticks") return world->events.tick;
        if (name == "samples") return tables.sample;
        if (name == "top") return top;
        return name == "totals" ? TOTALS : name == "worths" ? WORTHS : "SELECT * FROM secret";
    }

    std::vector<reprise::Sql> queries(const Words &words) const {
        std::vector<reprise::Sql> all;
        for (const std::string &word : words) all.push_back(query(word));
        return all;
    }

    Words clock() const {
        auto millis = [](auto time) { return time ? std::to_string(time->microseconds / 1000) : "-"; };
        return {millis(world->updated_at()), millis(world->render_time({100'000})), millis(world->now()),
                millis(world->round_trip())};
    }

    static Words glide(const Words &times) {
        reprise::Interpolator<float> trail({100'000});
        trail.push({100'000}, 0);
        trail.push({150'000}, 10);
        trail.push({1'000'000}, 20);
        Words places;
        for (const std::string &time : times) {
            auto [from, to, fraction] = trail.at({std::stoll(time) * 1000}).value();
            places.push_back(std::to_string(std::lround(from + (to - from) * fraction)));
        }
        return places;
    }

    Words pieces() const {
        std::vector<const Piece *> all;
        for (const Piece &piece : world->tables.piece) all.push_back(&piece);
        return by_tag(all);
    }

    Words labels() const {
        std::map<std::uint32_t, std::string> sorted;
        for (const Label &label : world->tables.label) sorted[label.tag] = label.text;
        Words texts;
        for (const auto &entry : sorted) texts.push_back(entry.second);
        return texts;
    }

    Words look(std::uint32_t tag, std::uint32_t zone) const {
        const PieceTable &table = world->tables.piece;
        auto slot = tag % 2 == 1 ? std::optional<std::int16_t>(-7) : std::nullopt;
        Words found = by_tag(table.by_zone(zone));
        for (const Piece *one :
             {table.by_tag(tag), table.get("é" + std::string(1, '\0') + std::to_string(tag), slot)}) {
            found.insert(found.begin(), one ? show(*one) : "-");
        }
        return found;
    }

    void bump(std::uint32_t count, std::uint32_t timeout_ms) {
        world->call_timeout_ms = timeout_ms;
        while (count-- > 0) {
            world->reducers.bump().then([this](const Result<std::uint64_t> &result) {
                const TallyTable &tally = world->tables.tally;
                std::string cached = std::to_string(tally.size() == 0 ? 0 : tally.begin()->count);
                say("settled " +
                    (result ? "committed " + std::to_string(result.value) + " " + cached : outcome_of(result)));
            });
        }
        world->call_timeout_ms = 0;
    }

    void fetch(std::uint32_t count) {
        while (count-- > 0) {
            world->fetch(world->tables.sample).then([](const Result<std::vector<Sample>> &found) {
                say("fetched " + (found ? std::to_string(found.value.size()) : found.error.code));
            });
        }
    }

    void copy(std::uint32_t from, std::uint32_t to) {
        Sample returned = committed(world->reducers.store(to, *world->tables.sample.get(from)));
        committed(world->reducers.store(to + 1, returned));
    }

    void sulk() {
        world->tables.piece.on_insert([](const Piece &) { throw Sulk{}; });
        world->tables.piece.on_insert([](const Piece &piece) { say("heard " + show(piece)); });
    }

    void close(std::uint32_t bumps) {
        bump(bumps, 0);
        world->close();
        poll_until([&] { return end.has_value(); });
    }

    Words haggle(std::uint32_t offer) {
        reprise::Error error = settled(world->reducers.haggle(offer)).error;
        if (std::optional<BidError> bid = error.as<BidError>()) {
            const auto *outbid = bid->get_if<BidError::Outbid>();
            return outbid ? Words{std::to_string(outbid->by), outbid->rival} : Words{"Closed"};
        }
        std::optional<ShopError> shop = error.as<ShopError>();
        return {!shop ? "none" : shop == ShopError::SoldOut ? "SoldOut" : "TooPoor"};
    }

    /// Text that is not UTF-8, a variant that the enum lacks, and one that stands for those which it may gain.
    Words garble() {
        std::vector<Sample> samples(3, invention());
        samples[0].type = "\xff";
        samples[1].mood = static_cast<Mood>(200);
        samples[2].figure = Figure::of<Figure::Unrecognized>();
        Words outcomes;
        for (const Sample &sample : samples) outcomes.push_back(outcome_of(settled(world->reducers.store(1, sample))));
        outcomes.erase(std::unique(outcomes.begin(), outcomes.end()), outcomes.end());
        outcomes.push_back(
            settled(world->fetch(world->tables.sample.where(SampleColumns::type.eq("\xff")))).error.code);
        return outcomes;
    }

    /// The reasons for which queries that cannot be meant are refused, with `|` between them.
    Words misuse() {
        using Of = SampleColumns;
        const SampleTable &all = world->tables.sample;
        Words reasons;
        for (const auto &rows : {
                 all.limit(1).where(Of::id.eq(1)),
                 all.limit(1).order_by(Of::id),
                 all.where(!Of::figure.among({Figure::of<Figure::Circle>(5U)})),
                 all.where(Of::type.eq(std::string("a\0b", 3))),
             }) {
            reprise::Error once = settled(world->fetch(rows)).error, live = settled(world->subscribe({rows})).error;
            reasons.push_back(once.code == "bad_query" && once.message == live.message ? once.message : "no refusal");
        }
        bool is_misread = answered(world->query("SELECT COUNT(*) FROM piece")).as<std::int64_t>().has_value();
        bool is_read = answered(world->query("SELECT COUNT(*) FROM piece")).as<std::uint64_t>().has_value();
        reasons.push_back(is_read && !is_misread ? "a total has only its own type" : "misread");
        return {join(reasons, "|")};
    }

    /// Gives numbers of other types to a reducer, a look-up and some queries.
    Words overflow() {
        const Reducers &call = world->reducers;
        int negative = -5;
        Words found;
        for (const auto &pending : {
                 call.place(negative, 0, 0),
                 call.place(std::uint64_t{1} << 32, 0, 0),
                 call.place(1.5, 0, 0),
                 call.place(1, 0, UINT64_MAX),
                 call.place(1, 0, 9223372036854775808.0),
                 call.place(7.0, std::size_t{0}, negative),
             }) {
            pending.then([&](const auto &result) { found.push_back(result ? "committed" : result.error.code); });
        }
        poll_until([&] { return found.size() == 6; });
        const PieceTable &pieces = world->tables.piece;
        found.push_back(pieces.by_tag(negative) ? "found" : "missing");
        for (const auto &condition :
             {PieceColumns::tag.gt(negative), PieceColumns::slot.eq(65529), PieceColumns::tag.lt(0.5)}) {
            auto rows = settled(world->fetch(pieces.where(condition)));
            found.push_back(rows ? std::to_string(rows.value.size()) : rows.error.code);
        }
        found.push_back(SampleColumns::class_.eq(negative & 8).sql.text);
        return found;
    }

    Words ids(const reprise::Query<Sample> &samples) {
        Words found;
        for (const Sample &it : answered(world->fetch(samples.order_by(SampleColumns::id))))
            found.push_back(std::to_string(it.id));
        return found;
    }

    Words edges() {
        using Of = SampleColumns;
        auto evens = Of::id.eq(0);
        for (std::uint32_t half = 1; half < 100; half++) evens = evens || Of::id.eq(half * 2);
        std::vector<reprise::Query<Sample>> all;
        for (const auto &condition : {
                 Of::maybe.among({}),
                 !Of::maybe.among({}),
                 Of::maybe.eq(std::nullopt),
                 Of::maybe.ne(std::nullopt),
                 Of::maybe.among({std::nullopt, 0}),
                 evens,
                 !((Of::id.eq(1) || Of::id.eq(2)) && Of::class_.eq(false)),
                 Of::type.among({"\\", "' OR ''='", invention().type}),
             }) {
            all.push_back(world->tables.sample.where(condition));
        }
        answered(world->subscribe({all.begin(), all.end()}));
        Words found;
        for (const auto &samples : all) {
            std::string joined = join(ids(samples), "+");
            found.push_back(joined.empty() ? "-" : joined);
        }
        return found;
    }

    Words alike(Sample row) {
        using Of = SampleColumns;
        return ids(world->tables.sample.where(Of::class_.eq(row.class_) && Of::long_.ge(row.long_))
                       .where(Of::large.le(row.large) && Of::float_.eq(row.float_))
                       .where(Of::double_.eq(row.double_) && Of::type.eq(row.type))
                       .where(Of::blob.eq(row.blob) && Of::sample.eq(row.sample))
                       .where(Of::time.eq(row.time) && Of::span.eq(row.span))
                       .where(Of::maybe.ne(1) && Of::note.is_null())
                       .where(Of::mood.eq(row.mood) && Of::figure.has_variant_of(row.figure)));
    }

    Words richest() {
        Words found;
        auto top = world->tables.piece.order_by_descending(PieceColumns::worth).limit(2);
        for (const Piece &piece : answered(world->fetch(top))) found.push_back(show(piece));
        return found;
    }

    Words occupied(const Words &words) {
        const Tables &tables = world->tables;
        auto rows = tables.label.join(tables.piece, LabelColumns::tag, PieceColumns::zone).order_by(LabelColumns::tag);
        Words texts;
        for (const Label &label : answered(world->fetch(words.empty() ? rows : rows.limit(number(words[0]))))) {
            texts.push_back(label.text);
        }
        return texts;
    }

    Words rows(const std::string &sql) const {
        std::vector<Piece> found = world->result(sql).as_rows<Piece>().value();
        std::vector<const Piece *> all;
        for (const Piece &piece : found) all.push_back(&piece);
        return by_tag(all);
    }

    Words zones(const std::string &sql) const {
        if (!world->result(sql).sampled_at) return {};
        Words found{"sampled"};
        auto rows = world->result(sql).as<std::uint32_t, std::uint64_t>();
        for (auto [zone, count] : rows.value()) found.push_back(std::to_string(zone) + "/" + std::to_string(count));
        return found;
    }

    Words results() const {
        Words found;
        auto totals = world->result(TOTALS).as<std::uint64_t, std::optional<std::int64_t>>();
        for (auto [count, worth] : totals.value())
            found.push_back(std::to_string(count) + "/" + (worth ? std::to_string(*worth) : "-"));
        auto worths = world->result(WORTHS).as<std::int64_t, std::optional<std::int16_t>, std::string>().value();
        std::sort(worths.begin(), worths.end());
        for (const auto &row : worths) found.push_back(std::to_string(std::get<0>(row)));
        return found;
    }
};

} // namespace

int main() {
    // Reading would otherwise flush the output, from another thread than the one that writes it.
    std::cin.tie(nullptr);
    Player().play();
}
