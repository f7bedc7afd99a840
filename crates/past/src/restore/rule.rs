//! The planner's rules, by name. A test leaves each out in turn, and must then fail.

/// See the [module](self).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A member goes back if it has heard from another beyond where that stands.
    MembersAgree,
    /// To have given up on a life is to have heard its last position.
    MarkIsTheEnd,
    /// A recording must be shown to reach the point.
    Vouching,
    /// The directory goes back if a deleted world had heard beyond a member.
    DirectoryHears,
    /// A member goes back if it has heard from a world that is not yet born.
    FutureWorlds,
    /// No cut is made just after a deletion that left no state.
    RecentForced,
    /// Play that goes on while the ends of the archives are fixed is no lag.
    Drift,
    /// A name's next world begins beyond any position that the newest directory knows of.
    Floors,
    /// A peer is its whole line, and not only the life that was met.
    PeersByLine,
    /// A live peer never agrees.
    LivePeers,
    /// To have heard from a life is to have heard from its forebears.
    Forebears,
    /// A message may be bound to a successor that does not count only if that never opened.
    BirthsCount,
    /// A successor that was made empty stays in its line, although its own log does not say so.
    EmptySuccessors,
    /// Log that starts counting must have heard only from what counts.
    GrowthHears,
    /// The peers of such log must agree too.
    GrowthPeers,

    /// The record says which deleted worlds are undone, or count again.
    RecordUndone,
    /// A world that has traded is refused if nothing records what has become of it, or of its peer.
    Unrecorded,
    /// So is one whose log cannot be read to its end.
    Unreadable,
}
