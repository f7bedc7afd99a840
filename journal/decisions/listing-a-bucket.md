# Listing a bucket, and testing on a real store

**The problem.** To list a whole folder we sent `prefix=…/snapshots/` with `start-after=…/snapshots`, since `object_store`'s paths drop a last slash. Amazon and moto allow a marker
outside the prefix. MinIO of 2023 answers 501. SeaweedFS 4.18 answers 200, with nothing or with another folder's files, which we took by their last name. So no snapshot was ever kept there.

**The rule.** Ask a store only what every store answers alike, and check its answer. A marker is sent only if it is inside the prefix.

| For a path outside the folder | |
|---|---|
| Drop it | A store that misread the request may also have left files out, and the alarm would give a false reason again |
| Fail, and name it (chosen) | With the old request, SeaweedFS gives `the store lists …/snapshots-old/7 as part of …/snapshots/` |

One contract test runs on a folder, on moto and on SeaweedFS: 1,100 files, so that listings have two pages, markers on, between and after the names, and folders whose names begin alike.
Moto now refuses a marker outside its prefix, as that MinIO does. With the old request both stores fail the test. MinIO itself is not run.

**Installing SeaweedFS.** Debian has no package. `micromamba` may be missing, and fetching it means naming a host. `py-rattler`, the conda project's own library, comes from PyPI into the environment that moto
has already, and takes the channel by name. The install takes 2.5 s from a cache, and the binary is 215 MB.
