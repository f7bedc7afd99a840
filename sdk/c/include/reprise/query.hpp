// Queries that the compiler can check, and the SQL that they become.
//
// Nothing here throws. A query that cannot be meant keeps its problem, and is refused with that when it is used.

#pragma once

#include <algorithm>
#include <cmath>
#include <iterator>
#include <locale>
#include <sstream>

#include "arguments.hpp"

namespace reprise {

/// A query's text, or part of one.
struct Sql {
    std::string text;
    /// Why it is to be refused, if it is.
    std::string problem;

    Sql() = default;
    Sql(std::string given) : text(std::move(given)) {}
    Sql(const char *given) : text(given ? given : "") {}

    Sql &operator+=(const Sql &more) {
        text += more.text;
        return refuse(more.problem);
    }

    friend Sql operator+(Sql left, const Sql &right) { return std::move(left += right); }

    Sql &refuse(const std::string &why) {
        if (problem.empty()) problem = why;
        return *this;
    }
};

namespace detail {

template <class T> bool is_null(const T &) { return false; }
template <class T> bool is_null(const std::optional<T> &value) { return !value; }
template <class T> bool is_null(const Given<T> &given) { return detail::is_null(given.value); }

inline std::string quoted(std::string_view text) {
    std::string sql = "'";
    for (char letter : text) sql.append(letter == '\'' ? 2 : 1, letter);
    return sql + "'";
}

template <class Enum> std::string variant_name(std::size_t number) {
    const auto &names = Described<Enum>::names;
    return detail::quoted(number < std::size(names) ? names[number] : "an unrecognized variant");
}

inline std::string float_literal(double value) {
    if (std::isnan(value)) return "'NaN'";
    if (std::isinf(value)) return value > 0 ? "'inf'" : "'-inf'";
    // The game's locale may have a decimal comma.
    std::ostringstream out;
    out.imbue(std::locale::classic());
    out.precision(16);
    out << std::scientific << value;
    return out.str();
}

/// How SQL writes a value. That of a variant is its name, which says all of it only if it has no payload.
template <class T> Sql literal(const T &value) {
    if constexpr (IsOptional<T>::value) return value ? detail::literal(*value) : Sql("NULL");
    else if constexpr (std::is_same_v<T, bool>) return value ? "true" : "false";
    else if constexpr (std::is_integral_v<T>) return std::to_string(value);
    else if constexpr (std::is_floating_point_v<T>) return float_literal(value);
    else if constexpr (std::is_same_v<T, std::string>) return detail::quoted(value);
    else if constexpr (std::is_same_v<T, Identity>) return detail::quoted(value.to_string());
    else if constexpr (std::is_same_v<T, Blob>)
        return "X'" + hex(std::string(value.bytes.begin(), value.bytes.end())) + "'";
    else if constexpr (std::is_same_v<T, Timestamp> || std::is_same_v<T, Duration>)
        return std::to_string(value.microseconds);
    else if constexpr (std::is_enum_v<T>) return variant_name<T>(static_cast<std::size_t>(value));
    else {
        Sql name = variant_name<T>(value.which());
        auto is_unit = [](const auto &payload) { return std::is_same_v<decltype(payload), const Unit &>; };
        if (!std::visit(is_unit, value._value))
            name.refuse("a variant's payload cannot be compared: use `has_variant_of`");
        return name;
    }
}

/// A node compares truly with an integer that the column cannot hold.
template <class T> Sql operand(const T &value) { return detail::literal(value); }
template <class T> Sql operand(const Given<T> &given) {
    if (given.fits) return detail::literal(given.value);
    return given.digits.empty() ? Sql("0").refuse("a column is compared with a number that it cannot hold")
                                : given.digits;
}

} // namespace detail

/// Something that is true of some rows. Combine them with `&&`, `||` and `!`.
template <class Row> struct Condition {
    Sql sql;
    /// The operator that joins its parts, if it has several.
    std::string_view joiner = {};

    friend Condition operator&&(const Condition &left, const Condition &right) { return left.join(" AND ", right); }
    friend Condition operator||(const Condition &left, const Condition &right) { return left.join(" OR ", right); }
    Condition operator!() const { return {"NOT (" + sql + ")"}; }

    /// A chain of one operator is kept flat, since a node limits how deeply brackets nest.
    Condition join(std::string_view word, const Condition &other) const {
        auto part = [&](const Condition &it) {
            return it.joiner.empty() || it.joiner == word ? it.sql : "(" + it.sql + ")";
        };
        return {part(*this) + std::string(word) + part(other), word};
    }
};

/// Whether a column is the first of an index, and whether that keeps its values unique.
enum class Index { Absent, Shared, Unique };

/// A column of `Row` that holds a `T`.
template <class Row, class T> struct Column {
    const char *name;
    Index index = Index::Absent;

    /// With no value, these two ask whether it is null.
    Condition<Row> eq(const Argument<T> &value) const {
        return detail::is_null(value) ? is_null() : is("= " + detail::operand(value));
    }
    Condition<Row> ne(const Argument<T> &value) const {
        return detail::is_null(value) ? is("IS NOT NULL") : is("<> " + detail::operand(value));
    }
    Condition<Row> lt(const Argument<T> &value) const { return is("< " + detail::operand(value)); }
    Condition<Row> le(const Argument<T> &value) const { return is("<= " + detail::operand(value)); }
    Condition<Row> gt(const Argument<T> &value) const { return is("> " + detail::operand(value)); }
    Condition<Row> ge(const Argument<T> &value) const { return is(">= " + detail::operand(value)); }
    Condition<Row> is_null() const { return is("IS NULL"); }

    /// Whether it is the identity of whoever is asking.
    Condition<Row> is_caller() const {
        static_assert(std::is_convertible_v<Identity, T>, "only an identity can be the caller");
        return is("= :caller");
    }

    /// Whether it is the same variant as this value, whatever the payload of either.
    Condition<Row> has_variant_of(const T &value) const { return {eq(value).sql.text}; }

    /// Whether it is one of these. With none, it holds for no row.
    Condition<Row> among(const std::vector<T> &values) const {
        Sql listed;
        bool has_null = false;
        for (const auto &value : values) {
            if (detail::is_null(value)) has_null = true;
            else listed += (listed.text.empty() ? "" : ", ") + detail::literal<T>(value);
        }
        // SQL has no empty list. The node sees that no row can match this, and reads none.
        if (listed.text.empty()) return has_null ? is_null() : is_null() && is("IS NOT NULL");
        Condition<Row> is_listed = is("IN (" + listed + ")");
        return has_null ? is_null() || is_listed : is_listed;
    }

    std::string sql() const { return std::string("a.\"") + name + "\""; }
    Condition<Row> is(const Sql &test) const { return {sql() + " " + test}; }
};

/// The bindings give each row type the `name`, `columns` and `key` of its table.
template <class Row> struct Shape;

/// Whole rows of one table. Each step gives a new query.
template <class Row> class Query {
  public:
    Query where(const Condition<Row> &condition) const {
        Query next = step("where");
        next.filter = filter ? *filter && condition : condition;
        if (joined) next.joined->add(condition);
        return next;
    }

    /// Keeps the rows that have a partner among another query's, each once.
    template <class Other, class T>
    Query join(const Query<Other> &partners, Column<Row, T> own, Column<Other, T> theirs) const {
        Query next = step("join").where(own.is("IN (SELECT " + (theirs.sql() + partners.clauses()) + ")"));
        next.has_subquery = true;
        next.joined.reset();
        // A subquery may find only 1,024 values. A join has no such limit, but needs indexes, and repeats a row for
        // each partner.
        bool is_plain = !has_subquery && !partners.has_subquery && !partners.most;
        if (is_plain && own.index != Index::Absent && theirs.index == Index::Unique) {
            std::string table = Shape<Other>::name;
            next.joined =
                Joined{" JOIN \"" + table + "\" b ON " + own.sql() + " = " + of_partner(theirs.sql()), filter};
            if (partners.filter) next.joined->add({of_partner(partners.filter->sql), partners.filter->joiner});
        }
        return next;
    }

    /// Sorts, after any earlier order. In a view, it only says which rows a limit keeps.
    template <class T> Query order_by(Column<Row, T> column) const { return sorted(column.sql() + " ASC"); }
    template <class T> Query order_by_descending(Column<Row, T> column) const { return sorted(column.sql() + " DESC"); }

    /// Keeps only the first rows. Only another limit may follow it.
    Query limit(std::uint64_t rows) const {
        Query next = *this;
        next.most = most && *most < rows ? *most : rows;
        return next;
    }

    /// The same query at a rate: it is run again after each `gap`, from 50 ms to an hour, if its tables have changed.
    /// Its rows then keep their order, and are read by this text, with `Client::result`.
    Sql every(Duration gap) const { return Sql(*this) + " EVERY " + std::to_string(gap.microseconds / 1000) + " MS"; }

    operator Sql() const {
        // A join has no place for a limit.
        return "SELECT a.*" + (joined && !most ? clauses(joined->clause, joined->filter) : clauses());
    }

  private:
    template <class> friend class Query;

    /// The same query with a `JOIN` in place of its subquery.
    struct Joined {
        Sql clause;
        std::optional<Condition<Row>> filter;

        void add(const Condition<Row> &condition) { filter = filter ? *filter && condition : condition; }
    };

    std::optional<Condition<Row>> filter;
    std::optional<Joined> joined;
    bool has_subquery = false;
    /// It also keeps the problem of a step that came too late.
    Sql order;
    std::optional<std::uint64_t> most;

    /// SQL applies its limit last, so a later step would find rows that the limit had left out.
    Query step(const std::string &name) const {
        Query next = *this;
        if (most) next.order.refuse("`" + name + "` must come before `limit`");
        return next;
    }

    Query sorted(const std::string &key) const {
        Query next = step("order_by");
        next.order += (order.text.empty() ? " ORDER BY " : ", ") + key;
        return next;
    }

    /// Has each column name the table `b`. Quoted values are left alone.
    static Sql of_partner(Sql sql) {
        bool is_quoted = false;
        for (std::size_t at = 0; at < sql.text.size(); at++) {
            if (sql.text[at] == '\'') is_quoted = !is_quoted;
            if (!is_quoted && sql.text.compare(at, 3, "a.\"") == 0) sql.text[at] = 'b';
        }
        return sql;
    }

    Sql clauses() const { return clauses("", filter); }

    Sql clauses(const Sql &join_clause, const std::optional<Condition<Row>> &condition) const {
        Sql sql = std::string(" FROM \"") + Shape<Row>::name + "\" a" + join_clause;
        if (condition) sql += " WHERE " + condition->sql;
        return sql + order + (most ? " LIMIT " + std::to_string(*most) : "");
    }
};

} // namespace reprise
