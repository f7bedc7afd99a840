# B901. By way of matches, a token passed its limit on worlds and its quota

**Found by** the outside test of access, and as B305 by that of fleets.

**How it showed.** A token for `vale*`, with one world and 1 MiB, made five matches of 32 GiB each. Deleting a match and making it again also shed the quota that the owner had set for its name.

**Cause.** The directory created a match with no token's number, so nothing was counted. A match is filled by its primary and not by a request, so the step that imposes a quota never ran.

**Fix.** From revision 7 the directory counts a match as it does any world (`matches_count_as_worlds`). The primary logs the name's quota, or else the lesser of the template's and the token's, before the first row.

**Test.** `tenants::grants::a_match_is_held_to_the_names_the_count_and_the_quota_of_its_token`.

**Cost.** A matchmaker's issued token needs a `--max-worlds` that covers its matches; the default is 100. Each match that it makes counts the cluster's worlds once.
