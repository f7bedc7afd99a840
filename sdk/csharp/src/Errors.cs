// Why a request was not carried out.

using System;
using System.Linq;
using System.Text.RegularExpressions;

namespace Reprise
{
    /// <summary>Numbered as in the protocol. docs/reference/http.md says what each means.</summary>
    public enum ErrorCode
    {
        Malformed,
        UnsupportedVersion,
        TooLarge,
        Unauthenticated,
        Forbidden,
        UnknownWorld,
        UnknownReducer,
        BadArguments,
        BadQuery,
        QueryTooCostly,
        BadModule,
        KeyReused,
        Superseded,
        SessionExpired,
        ReducerFailed,
        Throttled,
        Overloaded,
        Unavailable,
        TooSlow,
        DiskFull,
        Unknown,
        UnknownPath,
        Condemned,
        UnknownNode,
        Elsewhere,
        OutdatedClient,
        RowChanged,
        KeyExpired,
        NonceRequired,
    }

    /// <summary>Reads the typed errors of reducers. Generated bindings use it.</summary>
    public static class Refusal
    {
        /// <summary>The message is the variant's name, or else as in <c>TooPoor(5) #00000005</c>, which ends in the packed value.</summary>
        /// <remarks>The variant may be given as <c>BankError.TooPoor</c>. If two enums have it, the brackets begin as in <c>BankError;</c>.</remarks>
        public static bool TryRead<T>(RepriseException error, string variant, Func<Reader, T> read, out T value)
        {
            value = default(T);
            if (error?.Code != ErrorCode.ReducerFailed) return false;
            var match = Regex.Match(error.Message, @"\A(\w+)(?:\((?:(\w+);)?.*\) #([0-9a-f]{2})*)?\z", RegexOptions.Singleline);
            var path = variant.Split('.');
            if (match.Groups[1].Value != path.Last()) return false;
            if (match.Groups[2].Success && path.Length > 1 && match.Groups[2].Value != path[0]) return false;
            var packed = match.Groups[3].Captures.Cast<Capture>().Select(it => Convert.ToByte(it.Value, 16));
            var reader = new Reader(packed.ToArray());
            try { value = read(reader); }
            catch (Exception) { return false; }
            return reader.IsAtEnd;
        }
    }

    /// <summary>A code for programs, and a message that says what to fix.</summary>
    public class RepriseException : Exception
    {
        public RepriseException(ErrorCode code, string message, double? retryAfterMs = null)
            : base(message)
        {
            Code = code;
            RetryAfterMs = retryAfterMs;
        }

        public ErrorCode Code { get; }

        /// <summary>When another attempt is worth making, if the node can tell.</summary>
        public double? RetryAfterMs { get; }

        /// <summary>Whether the same request might succeed later or elsewhere.</summary>
        public bool IsTransient => Code >= ErrorCode.Throttled && Code <= ErrorCode.Unknown;

        internal double Pause => RetryAfterMs ?? Limits.RefusalPause;

        internal static RepriseException Malformed(string problem) =>
            new RepriseException(ErrorCode.Malformed, $"the node broke the protocol: {problem}");

        internal static RepriseException Outdated(string name, string expected, string found) =>
            new RepriseException(
                ErrorCode.OutdatedClient,
                $"`{name}` was {expected} when this client was built, and is now {found ?? "gone"}: " +
                "run `reprise generate` again");
    }
}
