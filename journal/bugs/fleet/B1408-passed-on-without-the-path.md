# B1408. A node passed requests on without the path or the host of the voter's URL

**Found by** the outside review of the design. With nodes at `http://proxy/a` to `http://proxy/d`, every call at d got the proxy's 404.

**Cause.** The client's path and `Host` were sent unchanged.

**Fix.** Both are taken from the voter's URL.

**Test.** `a_request_goes_by_the_path_and_the_host_of_the_voters_url`, in `forwarding.rs`.

**Cost.** A webhook that has been passed on shows its reducer the voter's host.
