//! Bindings for a game that has installed the client as a package, and so must not get a second copy.

use crate::File;

/// Takes the client out of what [`generate`](crate::generate) gave, and refers to its package instead.
pub fn use_package(files: &mut Vec<File>) {
    files.retain(|file| !file.path.starts_with("Reprise/"));
    for file in files
        .iter_mut()
        .filter(|it| it.path.starts_with("reprise."))
    {
        // The first line is what lets a later run replace the file.
        let header = file.text.lines().next().unwrap_or_default();
        file.text = format!("{header}\nexport * from \"@reprise/client\";\n");
    }
}
