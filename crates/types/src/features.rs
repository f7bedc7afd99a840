//! Which revision has which behaviour. Code asks for a behaviour by its name, and never compares a
//! revision with a number.
//!
//! Old logs are replayed under the rules of their day, so a change to what an input does needs a new
//! row in the table below, with the newest revision. The row of a released revision never changes.

use crate::Revision;

/// Declares [`Features`] from rows that each give a behaviour's name and its first revision.
macro_rules! features {
    ($($(#[doc = $doc:literal])+ $name:ident: $since:literal,)+) => {
        /// The behaviours that differ between revisions.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub struct Features<T = bool> {
            $($(#[doc = $doc])+ pub $name: T,)+
        }

        impl Features {
            /// The first revision that has each behaviour.
            pub const SINCE: Features<Revision> = Features {
                $($name: Revision($since),)+
            };

            /// The behaviours of a revision. It is always inlined, so reading one field compiles to
            /// one comparison with a constant.
            #[inline(always)]
            pub const fn at(revision: Revision) -> Self {
                Self {
                    $($name: revision.0 >= $since,)+
                }
            }
        }

        $(const _: () = assert!(Revision::FIRST.0 < $since && $since <= Revision::NEWEST.0);)+
    };
}

features! {
    // Modules and their prices.

    /// A write that moves no index entry pays for only the primary key.
    cheap_updates: 2,
    /// A module may scan boxes and count ranges.
    box_scans: 4,
    /// A function's frame also weighs its joins, so deep recursion fails a little sooner.
    frames_weigh_joins: 5,
    /// A module may be an interpreter with a script. It then has its own limit on depth, and its own prices.
    interpreters: 6,
    /// A module may declare its memory, and its budget for being prepared.
    declared_resources: 6,
    /// A module may declare how often its players are written to.
    declared_update_rate: 8,
    /// A module may ask how much of a call's budget is left.
    tells_budget: 8,
    /// A table may have over 64 columns.
    wide_tables: 6,
    /// The message of a call that runs out of budget says where it was, and what the work went on.
    budget_failures_say_where: 6,
    /// A world knows its name, and has an outbox, inboxes, settings and webhooks. A restore holds the outbox.
    reaches_outside: 6,
    /// A write that an index refuses pays for the stored row that has its primary key.
    refused_writes_pay_for_rows: 7,
    /// The random numbers of a session's call follow from its entry, session and sequence, and not from its position.
    /// So they are known before the entries ahead of it have been run.
    seeds_follow_calls: 8,

    // Visibility rules and the quota.

    /// A visibility rule may have subqueries and `LIKE`.
    subqueries_in_rules: 4,
    /// Indexes count towards the quota.
    quota_counts_indexes: 5,
    /// A primary caps a world's growth while a node that holds the world is nearly full.
    full_nodes_cap_growth: 5,

    // Receipts.

    /// Each caller has only a share of the room for keyed receipts.
    receipt_shares: 3,
    /// A keyed receipt weighs a fixed overhead as well as its row.
    receipts_weigh_overhead: 5,
    /// The room for keyed receipts is a fraction of the quota, and not the whole of it.
    receipt_room_is_a_fraction: 5,
    /// Guests, accounts and tokens have separate rooms for receipts, so that none crowds out another.
    receipt_rooms_by_kind: 5,
    /// Nodes lend spare memory to a world for keyed receipts.
    receipt_loans: 5,
    /// An HTTP call without a key is remembered by one bit, and needs no room for a receipt.
    unkeyed_calls_keep_one_bit: 5,
    /// An administrator's keyed receipts are retained for a day, and a key whose date shows that its receipt
    /// may have been dropped is refused.
    guards_late_retries: 6,
    /// A receipt answers a later token of the same name. An earlier release's token tells the world its name, and
    /// leaves its bits in the directory when it is revoked.
    receipts_outlive_tokens: 7,
    /// An issued token that claims another's session is told to open one of its own.
    new_tokens_open_new_sessions: 7,
    /// A step in the world's time takes little from the day for which a receipt is retained.
    retention_ignores_leaps: 7,
    /// A keyed request that does not fit the module leaves a receipt, which bars only that same request.
    misfits_leave_receipts: 7,
    /// A request that may have run under its key for an administrator of another name is refused.
    keys_guard_other_names: 8,
    /// An undated receipt that the day's room cannot hold leaves a fingerprint, by which its retry is refused.
    receipts_leave_fingerprints: 8,

    // Sessions.

    /// Sessions and their receipts have a bounded room, with a share for each player.
    bounded_sessions: 5,
    /// A session's id is its position plus a number that the world draws once, so that a cluster that is
    /// founded again gives out other ids.
    offset_session_ids: 5,
    /// `end_sessions` also ends the sessions that the game has seen leave.
    ends_absent_sessions: 5,
    /// A session that the game has ended is remembered for as long as one that was left, and its client is told so.
    remembers_ended_sessions: 7,
    /// An upgrade that adds `connect` has everyone who is present arrive again.
    new_connect_sees_everyone: 8,
    /// A paused world does not run `connect` for a player's HTTP call.
    pause_skips_connect: 5,
    /// A module's `connect` may take the player's account.
    connect_takes_account: 6,
    /// `connect` may go a little over a quota or a cap. Beyond that, the player is told to try again.
    connects_to_a_full_world: 6,

    // Imports and restores.

    /// An import may replace only a bounded number of bytes.
    bounded_import_replacement: 5,
    /// A restore may bring only as many sessions as the quota has room for.
    bounded_restored_sessions: 5,
    /// An import's rows may be edits, which name their columns and say what they may overwrite.
    imports_edit_rows: 6,
    /// The parts of an import may be for several tables, and it may replace a table in proportion to its own size.
    imports_span_tables: 6,
    /// An import may be as large as its world's nodes have the memory for.
    imports_grow_with_memory: 6,
    /// An administrator may insert, update and delete rows by SQL.
    sql_writes: 6,
    /// Arithmetic in such a write is out of range only if it overflows, and not if an operand is a NaN or an infinity.
    writes_compute_with_nan: 9,
    /// An import's row may say which optional columns it lacks, and is refused if it would erase one.
    imports_tell_missing_from_null: 7,
    /// The rows of an import may trade the values of a unique column.
    imports_trade_unique_values: 7,
    /// Another world's rows may go on filling a table that was empty before an earlier piece of their file.
    imports_fill_piecemeal: 7,
    /// An import is refused if a row that no stamp vouches for might undo a change, or be renumbered by mistake.
    imports_check_added_rows: 7,

    // Timers.

    /// A timer counts towards its tick's work by the bytes that it changes, its own row included.
    timers_pay_for_bytes: 5,
    /// A timer's transaction knows the row that it consumed. It is credited with that row against the
    /// quota, and its table is paused if it is overdue and sets a timer for no later than itself.
    tracks_firing_timer: 5,
    /// The row of a timer whose reducer fails is kept, with the error, unless the timer repeats.
    keeps_failed_timers: 6,
    /// The room for those rows grows with the quota.
    failed_timers_scale_with_quota: 7,
    /// Other tables' timers pass those of a table that has a great many due at the start of a tick.
    timers_pass_a_burst: 6,
    /// Only those pass that repeat at least once a second, and would skip periods by waiting.
    only_ticks_pass_a_burst: 7,
    /// A repeating timer's reducer may write back the row that it was handed, and the due time stays advanced.
    fired_rows_keep_their_advance: 8,
    /// A burst of failed timers may use the quota that the game leaves free.
    failed_timers_use_free_quota: 8,

    // Upgrades.

    /// An upgrade fails when it has no room or no time to convert the rows that a call changed, or when its
    /// drafts outgrow a node's free memory.
    bounded_conversion: 5,
    /// A migration function may return a row of any size, and its budget grows with the row.
    large_migration_rows: 5,
    /// An upgrade takes steps for the copies of a table's indexes that its visibility rule calls for.
    upgrades_build_index_copies: 5,
    /// An upgrade that changes a table's keys waits for the jobs that are part way through that table.
    upgrades_wait_for_jobs: 5,
    /// The last of those jobs, if it repeats, leaves time for the switch before it begins again.
    jobs_rest_for_upgrades: 7,
    /// An upgrade also waits for the jobs that are part way through a table which it drops.
    drops_wait_for_jobs: 9,
    /// A switch takes a second position if its upgrade reducer has emitted events, and views hear them there.
    events_follow_the_switch: 9,
    /// Publishing the live module with another ceiling runs no upgrade reducer.
    same_module_skips_upgrade_reducer: 5,
    /// A world remembers the signatures that upgrades have taken from its reducers.
    records_former_reducers: 5,
    /// A world keeps the end of an upgrade that another has followed, for a retry of its publish.
    keeps_followed_upgrades: 5,
    /// An upgrade fails if a migration function or a former name that looks meant for it would have no effect.
    reviews_upgrade_declarations: 6,
    /// A column that a migration function reads may be dropped without consent to destroy it.
    migrations_consume_columns: 6,
    /// A number may become wider, and a struct may gain optional fields, without a migration function.
    upgrades_widen_columns: 6,
    /// A session's call that was packed before its reducer's types grew is translated, and not refused.
    translates_calls: 6,
    /// A migration function fails if it uses a table, an event, a session or random numbers.
    migrations_see_only_rows: 7,
    /// A migration function that the live module has too is not run.
    migrations_run_once: 7,
    /// The record of a migration function that has left the module follows its table to a new name.
    conversions_follow_tables: 7,
    /// An upgrade fails if it adds a field inside a column, and would pass over that field's default or former name.
    reviews_inner_declarations: 7,
    /// An upgrade needs consent to drop a table's counter, or to stop its timers repeating.
    guards_counters_and_periods: 7,
    /// An upgrade fails if it would give the timers that are waiting a period of zero, for lack of a default.
    added_periods_need_defaults: 7,
    /// An earlier SDK's guess that a migration function keeps a column is no consent to drop that column.
    distrusts_guessed_reads: 7,
    /// A timer's bytes are not taken for a cursor by their shape, if its module's SDK marks cursors.
    knows_cursors_by_mark: 7,
    /// An upgrade fails if a column's new role would delete rows at once without consent, or give timers a period of zero.
    guards_new_roles: 8,
    /// A world records the names and types that its columns have had, and none changes its meaning without consent.
    retires_names: 8,
    /// A column's new role is checked against every row, whether or not a function made it, and against failed timers.
    new_roles_see_every_row: 9,

    // Messages and deletions.

    /// The world itself decides whether a parcel that its primary took for a stranger's is to be refused.
    world_judges_strangers: 7,
    /// A node tells a primary whether a deletion is forced.
    forced_ends: 7,
    /// A match counts against the limit on worlds of the token that makes it.
    matches_count_as_worlds: 7,
    /// A node tells a peer whose directory is behind which of its worlds are closed.
    peers_tell_of_closures: 7,
    /// A node tells its peers of a deletion, for which their logs may use the room that is kept on full disks.
    deletions_use_ballast: 7,
    /// Under a cap, what a transaction adds to the indexes of a table with a rule counts for their copies too.
    caps_count_ruled_indexes: 7,
    /// The directory keeps what a deleted world had taken of its senders' messages, so that the rest are refused.
    keeps_final_receipts: 7,
    /// A world hears a receiver's birth when it binds a message, and keeps the highest id that it has heard from.
    hears_births: 8,
    /// A world knows whether it is a fork, and which of the messages that a restore has brought it have never left.
    knows_provenance: 8,
    /// A session keeps its account through a restore, and through a resume unless `connect` admits another.
    sessions_keep_accounts: 7,
    /// `disconnect` sees a blank account for a signed-in player whose session has none.
    disconnect_assumes_account: 7,
    /// A match sees its template's players leave, and sends nothing for them.
    template_players_leave: 7,
    /// A match turns away for good a client whose session was in an earlier world of its name.
    matches_refuse_earlier_sessions: 7,
    /// A parcel says which world's timers have caused it. If that is a match, the parcel is no use of it.
    routine_parcels: 7,
    /// The end of a followed upgrade is retained, like the receipt of its publish.
    retains_followed_upgrades: 7,
    /// A step in the world's time takes little from the days for which a webhook is remembered.
    webhooks_outlast_leaps: 7,
    /// The directory keeps the cluster's steady time, and a webhook's id is remembered for four days of that.
    keeps_steady_time: 8,

    // The directory.

    /// A report of a world's voters, or of a cleared departure, leaves no receipt.
    reports_leave_no_receipts: 8,
    /// The directory notes each copy that it takes from a world, until the primary has vouched for it.
    directory_notes_departures: 5,
    /// The directory joins the records of deleted worlds whose ids are adjacent.
    directory_joins_deletions: 5,
    /// The directory gives each deleted name a row of its own while it has room, so no new name is taken for used.
    directory_tells_names_apart: 6,
    /// The directory records the memory that each node uses beside its worlds.
    directory_notes_overhead: 5,
    /// A node may be drained only if a full set of voters remains, even while the cluster is still growing.
    drain_keeps_all_seats: 5,
    /// The directory follows a node that has joined to another peer address.
    nodes_change_addresses: 6,
    /// A world may be closed to players.
    closed_worlds: 6,
    /// A token may be limited to named reducers.
    tokens_name_reducers: 6,
    /// A world may be a template, and matches be made from it.
    matches: 6,
    /// A match that is due, and cannot yet be deleted, does not count towards its template's limits.
    overdue_matches_make_way: 7,
    /// A match's primary tells whoever waits for it that the template's rows do not fit.
    matches_tell_of_no_room: 7,
    /// A reader of every world gets its copies back when its drain is called off.
    resumed_readers_get_copies: 7,
    /// The directory notes that a founder has changed its peer address, which a new disk would make it forget.
    directory_notes_moves: 7,
    /// The directory records each restore, what deleted worlds had heard, and when one was deleted without its state. A
    /// live world can be held still for a restore that is to replace it.
    records_restores: 8,
    /// A token's restore leaves a name the terms that it has as a template or a match.
    tokens_restores_keep_terms: 9,
    /// A name has its quota from when a restore reserves it, so that freeing the name sheds none.
    pending_names_keep_quotas: 9,
    /// The directory's primary passes on the question whether a world has started, and the answer.
    relays_starts: 8,
    /// A new world goes to three nodes that already share worlds, unless that would leave the load uneven.
    places_worlds_in_cells: 8,
    /// A primary tells a voter that has lost its copies which of its worlds are played.
    played_copies_are_made_first: 8,

    // The archive.

    /// The archive of a match expires with the retention, unless a restore has touched it.
    archives_of_matches_expire: 8,
    /// The directory is archived like any other world.
    archives_directory: 8,
    /// The archive records each world's cluster, settings and end, and each node's heartbeat.
    archives_facts: 7,
    /// A copy that has lost its vote logs what it still owes the archive.
    logs_archive_debts: 7,
    /// A world that takes the place of a match becomes that match.
    restores_matches: 7,
    /// A restored world knows the worlds whose place it has taken.
    knows_ancestors: 7,
    /// A match or a restored world knows the migration functions that had left its original's module.
    restores_conversions: 7,
    /// A world that is half restored takes no publish, and a world at its limit on settings can be marked as part
    /// of an unfinished restore.
    guards_unfinished_restores: 7,
    /// A world that is half restored takes no order about its outbox, settings, secrets, senders or webhooks.
    unopened_worlds_take_no_orders: 9,
    /// A restore does not begin in a world that has settings, secrets or senders of its own.
    restores_erase_no_orders: 9,
    /// A world with no module may be told its ancestor, which shows that a restore has given it all of that one's orders.
    bare_worlds_know_ancestors: 9,
    /// An era begins beyond the later worlds of its name that were given up.
    eras_pass_lost_successors: 9,
    /// A restore opens a world only if no other has begun there since it did.
    openings_follow_their_beginning: 9,
    /// A restore takes an outbox in which every request has failed with the longest error.
    restores_failed_outboxes: 9,
    // Nodes and seats.

    /// A node tells its peers that it has been asked to stop, and logs the notes that it keeps for them.
    notes_outlast_restarts: 7,
    /// A draining node may be given a seat in a world that has only one voter left.
    draining_nodes_rescue_worlds: 7,
    /// A new world is founded without a node that is down and has no seat in the directory.
    founds_without_the_absent: 7,
    /// The appends and acknowledgements of all steady worlds cross to a peer in one frame.
    peers_send_frames: 8,
    /// Two nodes that share no played world ping each other seldom.
    peers_ping_slowly: 8,
    /// A module goes by its hash to a node that holds it, in a peer's message or a publish that is passed on.
    modules_cross_once: 9,

    // World time and the state audit.

    /// A primary whose process is young logs how long the world has served, so that receipts expire however
    /// often nodes restart.
    logs_time_served: 5,
    /// The receipts' hash also covers every write, event and result so far.
    hash_covers_history: 5,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_behaviour_begins_at_its_revision_and_stays() {
        let revisions = (1..=Revision::NEWEST.0).map(Revision);
        let with_shares = revisions.filter(|&it| Features::at(it).receipt_shares);

        assert_eq!(Features::SINCE.receipt_shares, Revision(3));
        assert!(with_shares.eq((3..=Revision::NEWEST.0).map(Revision)));
    }
}
