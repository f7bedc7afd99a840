// The values that a module has and C# lacks.

using System;
using System.Globalization;

namespace Reprise
{
    /// <summary>Who a player is.</summary>
    public struct Identity : IEquatable<Identity>
    {
        public readonly ulong High;
        public readonly ulong Low;

        public Identity(ulong high, ulong low)
        {
            High = high;
            Low = low;
        }

        public static bool operator ==(Identity left, Identity right) => left.Equals(right);
        public static bool operator !=(Identity left, Identity right) => !left.Equals(right);
        public bool Equals(Identity other) => High == other.High && Low == other.Low;
        public override bool Equals(object other) => other is Identity && Equals((Identity)other);
        public override int GetHashCode() => (High ^ Low).GetHashCode();
        public override string ToString() => $"{High:x16}{Low:x16}";
    }

    /// <summary>A moment, in microseconds since 1970. It has a wider range than .NET's own.</summary>
    public struct Timestamp
    {
        private static readonly DateTime Epoch = new DateTime(1970, 1, 1, 0, 0, 0, DateTimeKind.Utc);

        public readonly long Microseconds;

        public Timestamp(long microseconds) { Microseconds = microseconds; }

        public static implicit operator Timestamp(DateTime time) =>
            new Timestamp((time.ToUniversalTime() - Epoch).Ticks / 10);

        public DateTime ToDateTime() => Epoch.AddTicks(checked(Microseconds * 10));

        /// <summary>The microseconds, as SQL takes them.</summary>
        public override string ToString() => Microseconds.ToString(CultureInfo.InvariantCulture);
    }

    /// <summary>A span of time, in microseconds.</summary>
    public struct Duration
    {
        public readonly ulong Microseconds;

        public Duration(ulong microseconds) { Microseconds = microseconds; }

        public static implicit operator Duration(TimeSpan span) =>
            new Duration(checked((ulong)span.Ticks) / 10);

        public TimeSpan ToTimeSpan() => TimeSpan.FromTicks(checked((long)Microseconds * 10));

        /// <summary>The microseconds, as SQL takes them.</summary>
        public override string ToString() => Microseconds.ToString(CultureInfo.InvariantCulture);
    }

    /// <summary>Nothing at all: what most reducers return.</summary>
    public struct Unit { }
}
