// The C++ types of a module's values, and how each is packed.

#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

namespace reprise {

/// What a reducer returns if it returns nothing, and what a variant holds if it has no payload.
using Unit = std::monostate;

namespace detail {

/// A struct that lists its fields can be packed and compared.
template <class T> using Fields = decltype(std::declval<T &>()._fields());

inline std::string hex(std::string_view bytes) {
    std::string digits;
    for (unsigned char byte : bytes) {
        digits += "0123456789abcdef"[byte >> 4];
        digits += "0123456789abcdef"[byte & 15];
    }
    return digits;
}

} // namespace detail

/// Gives a struct its `==`.
#define REPRISE_FIELDS(Self, ...)                                                                                      \
    auto _fields() { return std::tie(__VA_ARGS__); }                                                                   \
    auto _fields() const { return std::tie(__VA_ARGS__); }                                                             \
    bool operator==(const Self &_other) const { return _fields() == _other._fields(); }                                \
    bool operator!=(const Self &_other) const { return !(*this == _other); }

struct Blob {
    std::vector<std::uint8_t> bytes;
    REPRISE_FIELDS(Blob, bytes)
};

/// A player.
struct Identity {
    std::uint64_t high = 0, low = 0;
    REPRISE_FIELDS(Identity, high, low)
    static constexpr const char *_type = "identity";

    /// 32 hexadecimal digits.
    std::string to_string() const;
};

/// Since 1970.
struct Timestamp {
    std::int64_t microseconds = 0;
    REPRISE_FIELDS(Timestamp, microseconds)
    static constexpr const char *_type = "timestamp";
};

struct Duration {
    std::uint64_t microseconds = 0;
    REPRISE_FIELDS(Duration, microseconds)
    static constexpr const char *_type = "duration";
};

/// An enum with payloads. `Self` numbers its variants, and the last stands for those that the module has gained since.
template <class Self, class... Payloads> struct Variant {
    std::variant<Payloads..., Unit> _value;

    template <std::size_t Which, class... Given> static Self of(Given &&...payload) {
        Self made;
        made._value.template emplace<Which>(std::forward<Given>(payload)...);
        return made;
    }

    std::size_t which() const { return _value.index(); }

    /// The payload, or null if it is another variant.
    template <std::size_t Which> const auto *get_if() const { return std::get_if<Which>(&_value); }

    friend bool operator==(const Self &left, const Self &right) { return left._value == right._value; }
    friend bool operator!=(const Self &left, const Self &right) { return !(left == right); }
};

/// The bindings give each enum its `type` and the `names` of its variants, and a typed error its `family`.
template <class Enum> struct Described;

/// Appends packed values.
struct Writer {
    std::string bytes;
    /// Why a value could not be written, if one could not.
    const char *problem = nullptr;

    void big_endian(std::uint64_t value, std::size_t size) {
        while (size-- > 0) bytes += static_cast<char>(value >> (8 * size) & 255);
    }

    void length(std::size_t value) {
        for (; value >= 128; value >>= 7) bytes += static_cast<char>((value & 127) | 128);
        bytes += static_cast<char>(value);
    }
};

/// Takes packed values. Past their end it gives zeros, and has failed.
struct Reader {
    const std::uint8_t *next;
    std::size_t left;
    bool has_failed = false;

    /// Null if there are not so many.
    const std::uint8_t *take(std::size_t size) {
        has_failed = has_failed || size > left;
        if (has_failed) return nullptr;
        left -= size;
        return std::exchange(next, next + size);
    }

    std::uint64_t big_endian(std::size_t size) {
        std::uint64_t value = 0;
        const std::uint8_t *bytes = take(size);
        for (std::size_t place = 0; bytes && place < size; place++) value = value << 8 | bytes[place];
        return value;
    }

    /// A number of things to come, each of which takes a byte or more.
    std::size_t length() {
        std::uint64_t value = 0, byte = 128;
        for (unsigned shift = 0; byte >= 128 && shift < 64; shift += 7) {
            byte = big_endian(1);
            value |= (byte & 127) << shift;
        }
        has_failed = has_failed || value > left;
        return has_failed ? 0 : static_cast<std::size_t>(value);
    }
};

/// Writes and reads a `T`, and gives the text of its type.
template <class T, class = void> struct Codec;

template <class T> void write(Writer &out, const T &value) { Codec<T>::write(out, value); }
template <class T> void read(Reader &in, T &value) { Codec<T>::read(in, value); }

/// It is empty, and so the key of no row, if a value cannot be written.
template <class... Values> std::string pack(const Values &...values) {
    Writer out;
    (reprise::write(out, values), ...);
    return out.problem ? std::string() : std::move(out.bytes);
}

/// Whether the bytes were just one `T`.
template <class T> bool unpack(const std::uint8_t *bytes, std::size_t size, T &value) {
    Reader in{bytes, size};
    reprise::read(in, value);
    return !in.has_failed && in.left == 0;
}

inline std::string Identity::to_string() const { return detail::hex(pack(high, low)); }

template <> struct Codec<bool> {
    static void write(Writer &out, bool value) { out.big_endian(value, 1); }
    static void read(Reader &in, bool &value) { value = in.big_endian(1) != 0; }
    static std::string type() { return "bool"; }
};

template <class T> struct Codec<T, std::enable_if_t<std::is_integral_v<T> && !std::is_same_v<T, bool>>> {
    static constexpr std::uint64_t sign = std::uint64_t{std::is_signed_v<T>} << (8 * sizeof(T) - 1);

    static void write(Writer &out, T value) { out.big_endian(static_cast<std::uint64_t>(value) ^ sign, sizeof(T)); }
    static void read(Reader &in, T &value) { value = static_cast<T>(in.big_endian(sizeof(T)) ^ sign); }
    static std::string type() { return (sign ? "i" : "u") + std::to_string(8 * sizeof(T)); }
};

template <class T> struct Codec<T, std::enable_if_t<std::is_floating_point_v<T>>> {
    using Bits = std::conditional_t<sizeof(T) == 4, std::uint32_t, std::uint64_t>;

    static void write(Writer &out, T value) {
        Bits bits;
        std::memcpy(&bits, &value, sizeof bits);
        out.big_endian(bits, sizeof bits);
    }

    static void read(Reader &in, T &value) {
        Bits bits = static_cast<Bits>(in.big_endian(sizeof bits));
        std::memcpy(&value, &bits, sizeof bits);
    }

    static std::string type() { return sizeof(T) == 4 ? "f32" : "f64"; }
};

template <> struct Codec<std::string> {
    static void write(Writer &out, const std::string &value) {
        out.length(value.size());
        out.bytes += value;
    }

    static void read(Reader &in, std::string &value) {
        std::size_t size = in.length();
        value.assign(size ? reinterpret_cast<const char *>(in.take(size)) : "", size);
    }

    static std::string type() { return "string"; }
};

template <> struct Codec<Blob> {
    static void write(Writer &out, const Blob &value) {
        out.length(value.bytes.size());
        out.bytes.append(value.bytes.begin(), value.bytes.end());
    }

    static void read(Reader &in, Blob &value) {
        std::size_t size = in.length();
        const std::uint8_t *first = in.take(size);
        value.bytes.assign(first, first + size);
    }

    static std::string type() { return "bytes"; }
};

template <> struct Codec<Unit> {
    static void write(Writer &, Unit) {}
    static void read(Reader &, Unit &) {}
    static std::string type() { return "{}"; }
};

template <class T> struct Codec<std::optional<T>> {
    static void write(Writer &out, const std::optional<T> &value) {
        out.big_endian(value.has_value(), 1);
        if (value) reprise::write(out, *value);
    }

    static void read(Reader &in, std::optional<T> &value) {
        value.reset();
        if (in.big_endian(1)) reprise::read(in, value.emplace());
    }

    static std::string type() { return "option<" + Codec<T>::type() + ">"; }
};

template <class T> struct Codec<std::vector<T>> {
    static void write(Writer &out, const std::vector<T> &items) {
        out.length(items.size());
        for (const auto &item : items) reprise::write<T>(out, item);
    }

    static void read(Reader &in, std::vector<T> &items) {
        items.clear();
        for (std::size_t count = in.length(); count > 0; count--) {
            T item{};
            reprise::read(in, item);
            items.push_back(std::move(item));
        }
    }

    static std::string type() { return "list<" + Codec<T>::type() + ">"; }
};

/// A row of a query that names columns or totals.
template <class... Parts> struct Codec<std::tuple<Parts...>> {
    static void write(Writer &out, const std::tuple<Parts...> &value) {
        std::apply([&](const auto &...parts) { (reprise::write(out, parts), ...); }, value);
    }

    static void read(Reader &in, std::tuple<Parts...> &value) {
        std::apply([&](auto &...parts) { (reprise::read(in, parts), ...); }, value);
    }

    static std::string type() {
        std::string parts = (std::string() + ... + (", " + Codec<Parts>::type()));
        return "{" + parts.erase(0, 2) + "}";
    }
};

template <class T> struct Codec<T, std::void_t<detail::Fields<T>, decltype(T::_type)>> {
    static void write(Writer &out, const T &value) {
        std::apply([&](const auto &...fields) { (reprise::write(out, fields), ...); }, value._fields());
    }

    static void read(Reader &in, T &value) {
        std::apply([&](auto &...fields) { (reprise::read(in, fields), ...); }, value._fields());
    }

    static std::string type() { return T::_type; }
};

/// A variant that the module has gained since keeps its number, and has no name.
template <class T> struct Codec<T, std::enable_if_t<std::is_enum_v<T>>> {
    static void write(Writer &out, T value) { out.big_endian(static_cast<std::uint8_t>(value), 1); }
    static void read(Reader &in, T &value) { value = static_cast<T>(in.big_endian(1)); }
    static std::string type() { return Described<T>::type; }
};

template <class T> struct Codec<T, std::void_t<decltype(T::_value)>> {
    static constexpr std::size_t known = std::variant_size_v<decltype(T::_value)> - 1;

    static void write(Writer &out, const T &value) {
        if (value.which() == known) out.problem = "has an unrecognized variant";
        out.big_endian(value.which(), 1);
        std::visit([&](const auto &payload) { reprise::write(out, payload); }, value._value);
    }

    static void read(Reader &in, T &value) { read_one(in, value, in.big_endian(1), std::make_index_sequence<known>()); }

    static std::string type() { return Described<T>::type; }

  private:
    template <std::size_t... Which>
    static void read_one(Reader &in, T &value, std::uint64_t number, std::index_sequence<Which...>) {
        bool is_known = ((number == Which && (reprise::read(in, value._value.template emplace<Which>()), true)) || ...);
        if (!is_known) value._value.template emplace<known>();
    }
};

} // namespace reprise
