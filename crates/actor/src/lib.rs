//! What a node's actors have in common, and all that they say to each other.
//!
//! An *actor* is a state machine with no I/O: it takes events and returns [`Effect`]s, which a
//! *shell* (the real server, or the simulator) carries out. The actors' crates do not use each
//! other, so this one holds their messages, their configuration and their metrics. It knows nothing
//! of how any actor works.

mod addresses;
mod calendar;
mod census;
mod config;
mod crash_record;
mod dated;
mod directory_snapshot;
mod divergence;
mod effect;
mod entrance;
mod frozen_views;
mod idempotency_key;
mod lag;
mod lane;
pub mod limits;
pub mod metrics;
mod offenders;
mod outside;
mod pending;
mod pressure;
mod process;
mod proposal;
mod pulse;
mod read_limiter;
mod reader;
mod recipient;
mod refusals;
mod report;
mod request;
mod rope;
mod sampling;
mod status;
pub mod survey;
mod tally;
mod ticket;
mod timing;
mod to_executor;
mod to_gateway;
mod to_replicator;
mod to_views;
mod waiting_writes;

pub use self::outside::{AllowedOrigin, Fetch, Fetched, Mail, OutsideRequest};
pub use addresses::{Addresses, Reservation};
pub use calendar::AgreedCalendar;
pub use census::{Census, Counted};
pub use config::{Archiving, Config, Member, Tuning};
pub use crash_record::{CrashRecord, Leads, Reach, quarantine_reason, quarantines};
pub use dated::Dated;
pub use directory_snapshot::{
    DirectoryAuditor, DirectorySnapshot, UnauditedDirectory, unknown_world,
};
pub use divergence::Divergence;
pub use effect::{Actor, ConnectionId, Effect, GatewayId, Job, Now, ViewActorId};
pub use entrance::Entrance;
pub use frozen_views::{FrozenViews, ReadJobs};
pub use idempotency_key::{date_of_key, dated_key, hash_of_key};
pub use lag::Response;
pub use lane::{LaneChange, LaneId, MovedFeed};
pub use offenders::Offenders;
pub use pending::{Pending, Promise};
pub use pressure::Pressure;
pub use process::{Crowding, LostDisks, Process, empty_world};
pub use proposal::{Payer, Proposal};
pub use pulse::Pulse;
pub use read_limiter::{Permit, ReadLimiter};
pub use reader::{Reader, is_too_costly};
pub use recipient::{Awaited, Recipient};
pub use refusals::Refusals;
pub use report::{
    ArchiveNews, INCOMPLETE, INCOMPLETE_ALONE, Report, Severity, Shortfall, TWO_HISTORIES,
    WORLD_HAS_TWO_HISTORIES,
};
pub use request::{
    FleetRequest, ImportOptions, Publication, RecoveryRequest, Request, RequestKind,
    RestoreRequest, TokenRequest, Until,
};
pub use rope::Rope;
pub use sampling::{SampleOutcome, SampleRequest, SampleRound, Samples, SightCheck};
pub use status::{
    ArchiveStatus, Archived, CLOSED_ELSEWHERE, ENDED, Ending, HelloPolicy, OUT_OF_ROOM, Remains,
    Role, Status,
};
pub use tally::{Tallied, Tally};
pub use ticket::{MAX_SLOTS, Ticket};
pub use timing::{DisconnectCosts, Stopwatch, Timing, Timings};
pub use to_executor::{
    Admit, CatalogVersion, ExecutorEvent, Purpose, State, StateGeneration, ToExecutor,
};
pub use to_gateway::{
    Advance, Done, FailedTimersPage, GatewayEvent, Invitation, Invited, LaneRound, LogPage, Switch,
    ToGateway, Watching,
};
pub use to_replicator::{
    CheckProgress, Effort, EndRequest, Fault, Loss, Progress, ReplicatorEvent, ToReplicator,
};
pub use to_views::{
    FirstRows, FromExecutor, Missed, Published, Ran, ToViews, Unloaded, ViewEvent, Watch,
};
pub use waiting_writes::WaitingWrites;
