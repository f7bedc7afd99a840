//! Real node processes, reached as players and operators reach them.
//!
//! These must pass on a small or busy machine, where a node can lose its role or its clients at any
//! moment. So they repeat what is refused for the time being, and assert no timings.

mod accepted_losses;
mod analysts;
mod archive_loans;
mod archive_losses;
mod archived_directory;
mod archiving;
mod backups;
mod bad_input;
mod batching;
mod browser;
mod calls;
#[cfg(debug_assertions)]
mod clocks;
mod commands;
mod configuration;
mod conformance;
mod console;
mod containers;
mod conversions;
mod copied_folders;
mod damage;
mod deleted;
#[cfg(debug_assertions)]
mod divergence;
mod durability;
mod failed_timers;
mod failover;
mod feeds;
mod flame_graphs;
mod fleet;
mod folders;
mod forgetting;
mod foundings;
mod full_disks;
mod histories;
mod identities;
mod imports;
mod in_doubt;
mod inputs;
mod lives;
mod loss_reports;
mod losses;
mod lost_directory;
mod lost_futures;
mod matches;
mod matches_at_dying_nodes;
mod monitoring;
mod names;
#[cfg(debug_assertions)]
mod namesakes;
mod neighbours;
mod old_releases;
mod open_files;
mod outside;
mod outside_losses;
mod outside_tools;
mod packages;
mod passed_modules;
mod patterns;
#[cfg(debug_assertions)]
mod poison;
#[cfg(debug_assertions)]
mod poisoned_past;
mod prediction;
mod prepared;
mod presence;
mod projects;
mod proxies;
mod psql;
mod read_copies;
mod reboots;
mod rejoining;
mod repairs;
mod restore_checks;
mod restore_old_archives;
mod restore_plans;
#[cfg(debug_assertions)]
mod restore_records;
mod restore_routes;
mod restore_seeds;
mod restore_sequels;
mod restored_machines;
#[cfg(debug_assertions)]
mod restored_settings;
mod retries;
mod revisions;
#[cfg(debug_assertions)]
mod rewinds;
mod rig;
mod rivals;
mod runaways;
mod samples;
mod scheduling;
mod scrubbing;
mod seats;
mod security;
mod signatures;
mod silent_nodes;
mod sites;
mod sleep;
mod slow_peers;
mod snapshots;
mod soaks;
mod spreading;
mod stops;
mod store_answers;
mod stores;
mod stuck_ticks;
mod tenants;
mod throttling;
mod time_alone;
mod time_travel;
mod tutorial;
mod typescript;
mod unindexed;
mod unopened;
mod update_rate;
mod upgrades;
mod users_files;
mod verify;
mod views;
mod visibility;
mod warehouses;
mod writes;
#[cfg(debug_assertions)]
mod zones;
