# RP4. Behind a proxy, a match could not be entered

**How it showed.** `createMatch` through a proxy answered with the nodes' own URLs, which the player could not reach. And one `unavailable` from the proxy's one URL was final.

**Cause.** Making a match is a second way in, and had learned nothing of what connecting knows.

**Fix,** in all three clients. A lone URL that is not among the match's nodes is kept, as a front door is. With several such, the one that answered is added to the nodes' own.
While the answer is `unavailable` or `unknown`, all are asked again up to six times, over about five seconds. A round that has already run into a time-out is not repeated.

**Tests.** `proxies::a_match_is_made_through_a_proxy_and_is_entered_there`, and `matches::the_typescript_and_csharp_clients_make_matches_and_say_why_they_cannot`. The repeats have no test.

**Cost.** A client that is given one node's own URL, where that node lacks the match, enters at its second connection. Behind two proxies, a player may first try unreachable nodes, for a few seconds.
