// Numbers as the game gave them. C++ would silently turn -5 into 4294967291 for an unsigned parameter.

#pragma once

#include <cmath>
#include <limits>

#include "values.hpp"

namespace reprise {

namespace detail {

template <class T> struct IsOptional : std::false_type {};
template <class T> struct IsOptional<std::optional<T>> : std::true_type {};

template <class T> struct IsNumber : std::is_arithmetic<T> {};
/// `keys & SHIFT` is meant to be true whenever it is not 0.
template <> struct IsNumber<bool> : std::false_type {};
template <class T> struct IsNumber<std::optional<T>> : IsNumber<T> {};

/// Whether `+` gives a number, as it does for an unscoped enum or an `std::atomic<int>`.
template <class T, class = void> struct GivesNumber : std::false_type {};
template <class T>
struct GivesNumber<T, std::enable_if_t<std::is_arithmetic_v<decltype(+std::declval<const T &>())>>> : std::true_type {};

template <class T> constexpr bool is_negative([[maybe_unused]] T number) {
    if constexpr (std::is_signed_v<T>) return number < 0;
    else return false;
}

/// Whether a `To` can stand for this number. A float may be rounded, as one always is.
template <class To, class From> bool holds(From number) {
    using Limits = std::numeric_limits<To>;
    if constexpr (std::is_floating_point_v<To>) {
        return !std::isfinite(static_cast<long double>(number)) ||
               std::fabs(static_cast<long double>(number)) <= (Limits::max)();
    } else if constexpr (std::is_floating_point_v<From>) {
        From end = std::ldexp(From{1}, Limits::digits);
        return number == std::trunc(number) && number < end && number >= (Limits::is_signed ? -end : From{0});
    } else {
        To narrowed = static_cast<To>(number);
        return static_cast<From>(narrowed) == number && is_negative(narrowed) == is_negative(number);
    }
}

} // namespace detail

/// A number, or an optional one, that has been given for a `T`.
template <class T> struct Given {
    T value{};
    bool fits = true;
    /// Its digits, if it is an integer that does not fit.
    std::string digits;

    Given() = default;

    template <class From, class = std::enable_if_t<std::is_convertible_v<const From &, T>>> Given(const From &given) {
        take(given, value);
    }

  private:
    template <class From, class To> void take(const From &given, To &into) {
        if constexpr (std::is_same_v<From, std::nullopt_t>) {
            into = given;
        } else if constexpr (detail::IsOptional<From>::value) {
            if (given) take(*given, into.emplace());
        } else if constexpr (detail::IsOptional<To>::value) {
            take(given, into.emplace());
        } else if constexpr (detail::GivesNumber<From>::value) {
            fits = detail::holds<To>(+given);
            if (fits) into = static_cast<To>(+given);
            else if constexpr (std::is_integral_v<decltype(+given)>) digits = std::to_string(+given);
        } else {
            into = given;
        }
    }
};

/// How the typed client takes a `T`.
template <class T> using Argument = std::conditional_t<detail::IsNumber<T>::value, Given<T>, T>;

template <class T> struct Codec<Given<T>> {
    static void write(Writer &out, const Given<T> &given) {
        if (!given.fits) out.problem = "is a number that its type cannot hold";
        reprise::write(out, given.value);
    }
};

} // namespace reprise
