//! Serving an example's page, for a world that runs its module.

use std::path::Path;

use anyhow::Result;
use reprise_site::Site;

use crate::{Cluster, run};

impl Cluster {
    /// Writes the example's bindings, serves its folder `web` until this process ends, and returns
    /// the URL. The page starts from these nodes.
    pub fn serve_page(&self, example: &str, nodes: &[String], world: &str) -> Result<String> {
        let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples");
        let (module, page) = (examples.join(example), examples.join(example).join("web"));

        let mut command = self.command();
        command.arg("generate").arg(module);
        command.args(["--language", "typescript", "--out"]);
        run(command.arg(page.join("bindings")))?;
        Ok(Site::listen(0)?.serve(page, nodes, world))
    }
}
