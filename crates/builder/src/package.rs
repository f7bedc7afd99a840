//! What Cargo knows about a module's folder.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::system;
use crate::toolchain::TARGET;

const SDK: &str = "reprise-module";
/// Where the SDK's repository keeps the crates that go into a module.
const SDK_FOLDERS: [&str; 2] = ["sdk/module", "crates/types"];

pub(crate) struct Package {
    pub(crate) folder: PathBuf,
    /// Apart from native builds, whose flags and perhaps whose compiler differ, and from any other
    /// project's.
    pub(crate) output: PathBuf,
    /// What its `Cargo.toml` calls the SDK.
    #[cfg(feature = "predicted")]
    pub(crate) sdk_name: String,
    library: String,
    workspace: PathBuf,
    /// The folders of the SDK's crates, if it is named by a path.
    sdk: Vec<PathBuf>,
}

#[derive(Deserialize)]
struct Metadata {
    packages: Vec<Member>,
    target_directory: PathBuf,
    workspace_root: PathBuf,
}

#[derive(Deserialize)]
struct Member {
    manifest_path: PathBuf,
    targets: Vec<Target>,
    dependencies: Vec<Dependency>,
}

#[derive(Deserialize)]
struct Target {
    name: String,
    kind: Vec<String>,
}

#[derive(Deserialize)]
struct Dependency {
    name: String,
    #[cfg(feature = "predicted")]
    rename: Option<String>,
    path: Option<PathBuf>,
}

impl Package {
    pub(crate) fn read(folder: &Path) -> Result<Self> {
        ensure!(
            folder.join("Cargo.toml").is_file(),
            "{} is not a module's folder: it has no Cargo.toml or src/index.ts",
            folder.display()
        );
        // On Windows the standard function gives a form of path that Cargo does not use.
        let folder = dunce::canonicalize(folder)?;
        let metadata = metadata(&folder)?;

        let manifest = folder.join("Cargo.toml");
        let member = (metadata.packages.iter())
            .find(|member| member.manifest_path == manifest)
            .with_context(|| format!("{} declares no package", manifest.display()))?;
        let library = member.library().with_context(|| {
            format!("a module is a library: add {}/src/lib.rs", folder.display())
        })?;

        let sdk = (member.dependencies.iter()).filter(|it| it.name == SDK);
        #[cfg(feature = "predicted")]
        let sdk_name = sdk.clone().find_map(|it| it.rename.clone());
        let sdk = sdk.filter_map(|it| it.path.as_deref()?.ancestors().nth(2));
        Ok(Self {
            #[cfg(feature = "predicted")]
            sdk_name: sdk_name.unwrap_or_else(|| SDK.to_owned()),
            sdk: (sdk.flat_map(|root| SDK_FOLDERS.map(|it| root.join(it)))).collect(),
            workspace: metadata.workspace_root.clone(),
            output: metadata.output(&folder, &library),
            library,
            folder,
        })
    }

    /// The name within the workspace of a file that the compiler read, unless it is a library's.
    pub(crate) fn own_file(&self, path: &str) -> Option<String> {
        let path = self.workspace.join(path);
        let is_own = path.is_file() && !self.sdk.iter().any(|it| path.starts_with(it));
        let name = path.strip_prefix(&self.workspace).ok().filter(|_| is_own)?;
        Some(name.to_str()?.replace('\\', "/"))
    }

    pub(crate) fn wasm_path(&self) -> PathBuf {
        let file = format!("{}.wasm", self.library);
        self.output.join(TARGET).join("release").join(file)
    }
}

impl Metadata {
    /// Cargo names what it builds after the library, and tells packages apart only by their paths
    /// within the workspace. So a folder is shared only by the members of one workspace whose
    /// libraries have different names, however `CARGO_TARGET_DIR` is set.
    fn output(&self, folder: &Path, library: &str) -> PathBuf {
        let libraries = self.packages.iter().filter_map(Member::library);
        let owner = match libraries.filter(|it| it == library).count() {
            1 => &self.workspace_root,
            _ => folder,
        };
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(owner);
        self.target_directory.join(format!("modules/{hash:016x}"))
    }
}

impl Member {
    fn library(&self) -> Option<String> {
        let is_library = |it: &&Target| it.kind.iter().any(|kind| kind.ends_with("lib"));
        Some(self.targets.iter().find(is_library)?.name.replace('-', "_"))
    }
}

fn metadata(folder: &Path) -> Result<Metadata> {
    let mut command = Command::new("cargo");
    command.args(["metadata", "--no-deps", "--format-version", "1"]);
    let json = system::run(command.current_dir(folder))?;
    serde_json::from_str(&json).context("cannot understand `cargo metadata`")
}
