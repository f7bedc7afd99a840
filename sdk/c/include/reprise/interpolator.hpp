// The last few values of one moving thing, so that it can be drawn between two of them.

#pragma once

#include <algorithm>

#include "values.hpp"

namespace reprise {

/// Give it each value with `Client::updated_at`, and ask it for `Client::render_time`.
template <class T> class Interpolator {
  public:
    /// `fraction` of the way between two values. Before the first value and after the last, they are the same.
    struct Blend {
        T from, to;
        float fraction;
    };

    /// A move takes `max_step` at most. After a longer gap, the thing is taken to have stood still until then.
    explicit Interpolator(Duration max_step) : max_step_us(max_step.microseconds) {}

    /// Adds a value, in place of any that are not earlier.
    void push(Timestamp time, T value) {
        while (!values.empty() && values.back().first >= time.microseconds) values.pop_back();
        if (values.size() == kept_values) values.erase(values.begin());
        values.emplace_back(time.microseconds, std::move(value));
    }

    /// There is no answer until it has a value. It never guesses beyond the last.
    std::optional<Blend> at(Timestamp time) const {
        if (values.empty()) return std::nullopt;
        auto next =
            std::partition_point(values.begin(), values.end(), [&](auto &it) { return it.first <= time.microseconds; });
        const auto &from = next == values.begin() ? *next : next[-1],
                   &to = next == values.end() ? values.back() : *next;
        std::uint64_t gap = span(from.first, to.first), left = span(time.microseconds, to.first);
        std::uint64_t step = gap < max_step_us ? gap : max_step_us;
        return Blend{from.second, to.second, left < step ? 1 - static_cast<float>(left) / static_cast<float>(step) : 0};
    }

  private:
    static constexpr std::size_t kept_values = 32;

    std::uint64_t max_step_us;
    /// Oldest first.
    std::vector<std::pair<std::int64_t, T>> values;

    static std::uint64_t span(std::int64_t start, std::int64_t end) {
        return end > start ? static_cast<std::uint64_t>(end) - static_cast<std::uint64_t>(start) : 0;
    }
};

} // namespace reprise
