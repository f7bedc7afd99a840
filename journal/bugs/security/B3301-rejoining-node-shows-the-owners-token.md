# B3301. A node that rejoined during an outage sent a confined reader the owner's token

**Found by** the outside check of the changes to access.

**How it showed.** A node that had joined came back with an empty disk while the directory was down. Within seconds it sent `GET /v1/survey` to a confined reader, with the owner's token. No operator had named that reader. 495c5681 has it too.

**Cause.** `Joined::review` added every listed node's URL to `cluster.urls`, and `Cluster::only` takes those for URLs that the operator named.

**Fix.** `node.json` records which of the listed URLs are not known to be voters'. The review still asks every node, but trusts only its `--join` URLs, itself and those voters. Any other gets the token that those say it may be shown, as in [KN-24](KN-24-reader-is-shown-the-owners-token.md).

A first attempt trusted only `--join` and the node itself. It then skipped a voter that those did not list, which stalled two tests in `identities`.

**Test.** `security::readers::nor_does_a_node_whose_id_has_yet_to_be_confirmed`. It marks the id as unconfirmed in `node.json`, in place of an outage.

**Cost.** A reader that no trusted node lists is not asked until one does.

**A file of an earlier release** has no such record, and at first was read as if it listed no reader. It now vouches for no URL, so that node trusts only `--join`, itself and the voters that those list.
The test is `nor_does_one_that_joined_with_the_last_release`.
