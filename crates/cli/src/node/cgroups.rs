//! The limit on this process's memory, which may be set on its control group or on any above it.

use std::fs;
use std::path::Path;

/// The least that is set, in either version of control groups. `root` is the file system's, but for tests.
pub(super) fn memory_limit(root: &Path) -> Option<u64> {
    let groups = fs::read_to_string(root.join("proc/self/cgroup")).ok()?;
    let limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (mount, file) = match controllers {
            "" => ("sys/fs/cgroup", "memory.max"),
            _ if controllers.split(',').any(|it| it == "memory") => {
                ("sys/fs/cgroup/memory", "memory.limit_in_bytes")
            }
            _ => return None,
        };
        // A container may have its own group mounted as the root, which is the last of these.
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        let texts =
            groups.filter_map(|it| fs::read_to_string(root.join(mount).join(it).join(file)).ok());
        texts.filter_map(|it| it.trim().parse::<u64>().ok()).min()
    };
    groups.lines().filter_map(limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(groups: &str, files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        let files = files
            .iter()
            .map(|it| (format!("sys/fs/cgroup/{}", it.0), it.1));
        for (name, text) in files.chain([("proc/self/cgroup".to_owned(), groups)]) {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        memory_limit(root.path())
    }

    #[test]
    fn a_limit_is_found_on_a_slice_in_a_container_and_in_the_first_version() {
        let unit = [
            ("a.slice/b.service/memory.max", "max\n"),
            ("a.slice/memory.max", "7\n"),
        ];
        assert_eq!(limit("0::/a.slice/b.service\n", &unit), Some(7));
        assert_eq!(limit("0::/\n", &[("memory.max", "8\n")]), Some(8));
        let first = [("memory/memory.limit_in_bytes", "9\n")];
        assert_eq!(
            limit("3:cpu:/x\n2:memory:/docker/x\n0::/\n", &first),
            Some(9)
        );
        assert_eq!(limit("0::/other\n", &unit), None);
    }
}
