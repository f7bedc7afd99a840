//! The Markdown files of the repository, and what is in each.

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::{DirEntry, WalkDir};

#[derive(Default)]
pub(crate) struct Page {
    pub(crate) path: PathBuf,
    pub(crate) links: Vec<String>,
    /// One for each heading, as GitHub spells it.
    pub(crate) anchors: Vec<String>,
    /// Each span of code, and each line of a block, with continued lines joined.
    pub(crate) code: Vec<String>,
}

pub(crate) fn repository() -> PathBuf {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    path.canonicalize().unwrap()
}

impl Page {
    pub(crate) fn all() -> Vec<Self> {
        let is_ours = |entry: &DirEntry| {
            let name = entry.file_name().to_string_lossy();
            entry.depth() == 0
                || !(name.starts_with('.') || ["target", "node_modules"].contains(&&*name))
        };
        let entries = WalkDir::new(repository()).into_iter().filter_entry(is_ours);
        let paths = entries.map(|it| it.unwrap().into_path());
        let pages = paths.filter(|it| it.extension().is_some_and(|it| it == "md"));
        pages.map(Self::read).collect()
    }

    /// The pages that describe today's product. The journal and the changelog also name what is gone.
    pub(crate) fn manual() -> Vec<Self> {
        let past = ["journal", "CHANGELOG.md"].map(|it| repository().join(it));
        let is_present = |page: &Self| !past.iter().any(|it| page.path.starts_with(it));
        Self::all().into_iter().filter(is_present).collect()
    }

    fn read(path: PathBuf) -> Self {
        let source = fs::read_to_string(&path).unwrap();
        let mut page = Self {
            path,
            ..Self::default()
        };
        let mut text = String::new();
        for event in Parser::new_ext(&source, Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.into_string());
                }
                Event::Start(Tag::Heading { .. } | Tag::CodeBlock(_)) => text.clear(),
                Event::Text(words) => text.push_str(&words),
                Event::Code(code) => {
                    text.push_str(&code);
                    page.code.push(code.into_string());
                }
                Event::End(TagEnd::Heading(_)) => page.anchors.push(anchor(&text)),
                Event::End(TagEnd::CodeBlock) => {
                    let joined = text.replace("\\\n", "");
                    page.code.extend(joined.lines().map(str::to_owned));
                }
                _ => {}
            }
        }
        page
    }
}

fn anchor(heading: &str) -> String {
    let is_kept = |it: &char| it.is_alphanumeric() || ['-', '_'].contains(it);
    let dashed = heading.to_lowercase().replace(' ', "-");
    dashed.chars().filter(is_kept).collect()
}

impl fmt::Display for Page {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = self.path.strip_prefix(repository()).unwrap();
        path.display().fmt(formatter)
    }
}
