//! The real disk, and the thread that writes the log to it.

mod ballast;
mod crash_record;
mod folder;
mod founding;
mod generation;
mod last_time;
mod leads;
mod mark;
mod pinned;
mod scrubber;
mod shredder;
mod shutdown;
mod writer;

pub(crate) use self::shutdown::is_mark_about_to_go;
pub(crate) use ballast::Ballast;
pub use crash_record::reach_path;
pub(crate) use crash_record::{CrumbFiles, read_aborts};
pub(crate) use folder::{DataFolder, report_replacement};
pub use folder::{create_durably, holder};
pub use founding::{FoundingNotes, note_path};
pub(crate) use generation::Generation;
pub use generation::RestoreSigns;
pub(crate) use last_time::keep_last_time;
pub(crate) use leads::{keep_leads, steady_clock_id};
pub(crate) use mark::MarkFile;
pub use mark::{default_mark_folder, mark_path};
pub(crate) use pinned::PinnedFiles;
pub(crate) use scrubber::Scrubber;
pub(crate) use writer::{Write, write_log};
