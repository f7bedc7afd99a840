# B8309. One failed read gives an excepted world up

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** `restore --all --except frost` met one `EIO` in frost's sound archive, and exited with 0. Frost then took `--accept-loss` to restore.

**Cause.** Any failure dropped an excepted world, which the record counted as deleted without its state.

**Fix.** A whole cut gives a world up only with `--accept-loss`, as a first restore by name did already. A plan during which the store failed to answer is void, even with that flag.

**Cost.** `--except` of a damaged world, or of one whose name is taken, now needs `--accept-loss`, in a drill too. Five stories that gave a world up in that way now assert the refusal, and then pass the flag.

**Test.** The stories `one_request_that_fails_gives_up_no_world…` and `an_excepted_world_that_is_damaged…`.
