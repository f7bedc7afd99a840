//! Shows that the simulator can fail: switches on each planted bug in turn, and counts the seeds that
//! it takes to catch it. `./x planted` builds and runs this.
//!
//! A process has one bug for life, so each hunt is a child process.

use std::process::{self, ExitCode};
use std::sync::Mutex;
use std::{env, iter, thread};

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use reprise_sim::{SeedsFailed, sources};
use serde_json::Value as Json;

/// A hunt begins and ends on one core, so several go on at once to keep the others busy.
const HUNTS_AT_ONCE: usize = 4;

/// The bugs that storms seldom bring out, and the scenario that each is hunted in instead.
const DIRECTED: &[(&str, &str)] = &[
    ("archive-ignores-failure", "unreliable_archive"),
    (
        "full-disk-skips-the-archive",
        "full_disks_beside_a_working_archive",
    ),
    (
        "release-by-a-stale-directory",
        "held_world_gets_a_primary_that_is_behind",
    ),
    ("archive-leaves-gap-open", "archive_outage_leaves_a_gap"),
    ("restart-forgives-a-debt", "drained_voters_restart_in_debt"),
    (
        "deletion-forgives-a-debt",
        "deleted_while_drained_voters_are_in_debt",
    ),
    (
        "new-disk-forgets-a-move",
        "two_moved_founders_get_new_disks",
    ),
    (
        "restart-forgets-the-spools",
        "deleted_while_drained_voters_have_spools",
    ),
    (
        "snapshot-drops-unsent-log",
        "voter_skips_to_a_snapshot_in_an_outage",
    ),
    (
        "era-drops-unsent-log",
        "loss_is_accepted_while_the_archive_fails",
    ),
    (
        "era-forgets-its-snapshot",
        "loss_is_accepted_while_the_archive_fails",
    ),
    (
        "restart-forgets-an-emptied-archive",
        "archive_is_emptied_across_a_restart",
    ),
    (
        "sleep-waits-for-the-archive",
        "worlds_take_turns_while_the_archive_fails",
    ),
    (
        "repeat-news-on-a-timer",
        "machine_dies_beside_many_sleepers",
    ),
    (
        "turns-escape-the-share",
        "machine_dies_beside_many_sleepers",
    ),
    (
        "leave-voters-in-one-zone",
        "zone_returns_and_another_is_lost",
    ),
    (
        "rebuild-all-at-once",
        "node_returns_empty_beside_many_sleepers",
    ),
    ("start-all-at-once", "rebooted_node_votes_before_it_loads"),
    ("close-a-leavers-players", "leaver_sees_its_players_off"),
    ("scatter-in-a-move", "gathered_world_moves"),
    ("no-slack-for-slow-pings", "bystander_is_pinged_slowly"),
    ("reload-cures-a-hang", "senders_directory_hangs_and_reloads"),
    ("found-without-an-order", "empty_founders_wait_for_an_order"),
    ("audit-only-tables", "flipped_module"),
    ("audit-played-worlds-seldom", "flipped_in_a_played_world"),
    ("follow-every-leap", "calendars_wrong_for_a_moment"),
    ("time-by-calendar", "calendars_fall_behind"),
    ("restart-accepts-a-leap", "calendars_leap_during_a_restart"),
    ("run-on-a-stale-clock", "outage_with_a_slow_calendar"),
    ("trust-any-outage", "outage_of_two_days"),
    (
        "empty-disk-trusts-any-outage",
        "outage_of_two_days_with_an_empty_disk",
    ),
    ("trust-a-new-calendar", "calendars_wrong_at_boot"),
    (
        "start-a-clock-again",
        "calendars_wrong_after_the_first_input",
    ),
    ("scrub-only-frames", "sector_goes_bad_ahead_of_the_log"),
    ("drop-a-stopped-voter", "only_the_primary_can_lend"),
    ("cap-for-a-full-disk", "full_primary"),
    ("build-on-damage", "rot_under_the_next_snapshot"),
    (
        "dispute-waits-for-an-order",
        "directory_is_disputed_and_its_joiner_is_dead",
    ),
    ("keep-wrong-listing", "wrong_listing"),
    (
        "revise-by-an-unagreed-directory",
        "wrong_directory_raises_no_revision",
    ),
    ("relay-no-pledge", "revision_rises_across_a_cut_link"),
    (
        "keep-a-closure-quiet",
        "world_is_closed_behind_a_nodes_back",
    ),
    ("check-a-player-once", "closed_world_is_news_to_a_node"),
    ("trust-any-entry", "flipped_entry"),
    ("trust-any-input", "flipped_input"),
    ("trust-any-mirror", "flipped_mirror"),
    ("delete-without-end", "deleted_while_cut_off"),
    ("forget-a-deletion", "forgotten_world_is_listed"),
    ("era-keeps-its-ids", "directory_loses_entries"),
    ("era-keeps-its-tokens", "directory_loses_entries"),
    ("era-without-a-leap", "players_outlast_a_loss"),
    ("successor-without-a-leap", "restored_under_its_name"),
    ("restore-without-receipts", "restored_under_its_name"),
    ("keys-without-a-horizon", "retries_come_late"),
    ("send-on-any-hashes", "sender_goes_astray"),
    ("send-on-own-word", "crates_cross_failovers_and_moves"),
    (
        "messages-ignore-lines",
        "crate_follows_its_receiver_to_another_name",
    ),
    (
        "pending-lines-are-gone",
        "crate_follows_its_receiver_to_another_name",
    ),
    (
        "pending-names-refuse",
        "crate_follows_its_receiver_to_another_name",
    ),
    (
        "binding-hears-nothing",
        "crate_is_bound_to_a_world_that_is_never_born",
    ),
    (
        "ids-are-not-heard",
        "crate_is_bound_to_a_world_that_is_never_born",
    ),
    (
        "deletions-hand-over-nothing",
        "deleted_world_has_heard_more_than_is_archived",
    ),
    (
        "restores-leave-messages-in-doubt",
        "crate_is_bound_to_a_world_that_is_never_born",
    ),
    ("matches-of-forks-send", "match_of_a_fork_ships_a_crate"),
    ("keep-a-dead-route", "busy_senders_receiver_is_deleted"),
    ("fork-keeps-its-messages", "crates_outlast_every_upheaval"),
    ("grow-past-a-cap", "voter_out_of_memory"),
    ("keep-a-cap", "voter_out_of_memory"),
    ("heed-stale-view-change", "views_change_across_upgrades"),
    ("load-leaks-events", "views_are_loaded_by_slow_jobs"),
    ("trust-old-acknowledgements", "acknowledger_is_wiped"),
    ("row-trusts-an-earlier-life", "acknowledger_is_wiped"),
    (
        "vote-before-the-fold",
        "primary_dies_while_rows_hold_entries",
    ),
    ("log-a-revoked-tokens-call", "call_outwaits_its_token"),
    ("lease-never-ends", "revoked_far_from_the_directory"),
    (
        "pledge-for-a-replacement",
        "replacement_holds_the_revision_back",
    ),
    ("wait-on-a-dropped-copy", "copy_is_dropped_under_a_publish"),
    ("pause-without-bound", "publish_goes_long_unanswered"),
    ("forget-reach", "one_copy_has_shown_the_poison"),
    ("feed-removed-copy", "removed_copy_comes_back"),
    (
        "rewind-past-departed-copy",
        "removed_copy_has_shown_the_poison",
    ),
    ("rewind-past-silent-copy", "one_copy_has_shown_the_poison"),
    ("shut-out-in-silence", "removed_copy_is_wanted_again"),
    ("stay-with-stalled-source", "stalled_lender"),
    ("trust-old-listing", "log_lost_far_from_the_directory"),
    ("trust-reach-after-reboot", "one_copy_has_shown_the_poison"),
];

/// The bugs that the random game is the likeliest to bring out. Their storms play no other.
const RANDOM: &[&str] = &[
    "indexes-are-free",
    "join-misses-other-side",
    "new-connect-misses-players",
    "write-back-rewinds-a-timer",
];

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Hunts the planted bugs.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    /// The bugs to hunt [default: all of them]
    bugs: Vec<String>,
    /// A bug that survives this many seeds has escaped
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
    /// How many threads each hunt uses [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    #[command(subcommand)]
    hunt: Option<Hunt>,
}

#[derive(Subcommand)]
enum Hunt {
    /// `reprise sim`, with the bug that REPRISE_PLANTED names
    Sim {
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        command: reprise_sim::Command,
    },
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let is_well = match &arguments.hunt {
        Some(Hunt::Sim { json, command }) => match command.run(*json) {
            Err(error) if error.is::<SeedsFailed>() => false,
            result => result.map(|()| true)?,
        },
        None => hunt_all(&arguments)?,
    };
    Ok(ExitCode::from(u8::from(!is_well)))
}

fn hunt_all(arguments: &Arguments) -> Result<bool> {
    let mut bugs = sources::planted_bugs()?;
    for bug in &arguments.bugs {
        ensure!(
            bugs.contains(bug),
            "no bug is named {bug}; there are {bugs:?}"
        );
    }
    bugs.retain(|bug| arguments.bugs.is_empty() || arguments.bugs.contains(bug));

    let hunter = Hunter::new(arguments);
    let at_large = Mutex::new(bugs.iter());
    let next = || at_large.lock().expect("no hunt panics").next();
    let hunt = || -> Result<usize> {
        let catches = iter::from_fn(next).map(|bug| hunter.catch(bug).map(usize::from));
        catches.sum()
    };

    println!("{:<32} {:>7}  caught by", "bug", "seeds");
    let caught = thread::scope(|scope| {
        let hunts = [(); HUNTS_AT_ONCE].map(|()| scope.spawn(hunt));
        let counts = hunts.map(|it| it.join().expect("no hunt panics"));
        counts.into_iter().sum::<Result<usize>>()
    })?;
    println!("{caught} of {} planted bugs were caught.", bugs.len());
    Ok(caught == bugs.len())
}

struct Hunter {
    options: Vec<String>,
}

impl Hunter {
    fn new(arguments: &Arguments) -> Self {
        let mut options = vec![
            format!("--seeds=0..{}", arguments.seeds),
            "--max-failures=1".into(),
        ];
        options.extend(arguments.threads.map(|count| format!("--threads={count}")));
        Self { options }
    }

    /// Prints how the hunt went, and returns whether the bug was caught.
    fn catch(&self, bug: &str) -> Result<bool> {
        let directed = DIRECTED.iter().filter(|it| it.0 == bug);
        let mut scenario = Vec::from_iter(directed.map(|it| format!("--scenario={}", it.1)));
        scenario.extend(RANDOM.contains(&bug).then(|| "--workload=random".into()));
        let options = [&self.options[..], &scenario].concat();
        let Some((seed, promise)) = self.first_failure(bug, &options)? else {
            println!("{bug:<32} ESCAPED");
            return Ok(false);
        };
        let options = [vec![format!("--seed={seed}")], scenario].concat();
        let without_it = self.first_failure("", &options)?;
        ensure!(
            without_it.is_none(),
            "seed {seed} fails even with no bug planted"
        );
        println!("{bug:<32} {:>7}  {promise}", seed + 1);
        Ok(true)
    }

    /// The lowest seed that fails with the bug, and the promise that it breaks.
    fn first_failure(&self, bug: &str, options: &[String]) -> Result<Option<(u64, String)>> {
        let mut child = process::Command::new(env::current_exe()?);
        child
            .args(["sim", "--json"])
            .args(options)
            .env("REPRISE_PLANTED", bug);
        let output = child.stderr(process::Stdio::inherit()).output()?;

        let report: Json = serde_json::from_slice(&output.stdout)
            .with_context(|| format!("the hunt for {bug} ended with {}", output.status))?;
        let first = &report["failed"][0];
        Ok((first["seed"].as_u64()).zip(first["promise"].as_str().map(str::to_owned)))
    }
}
