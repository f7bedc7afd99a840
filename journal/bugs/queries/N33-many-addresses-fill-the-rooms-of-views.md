# N33. Many addresses can fill the rooms that live queries share

**How it showed.** Fifty addresses each took their share of the memory for large views, and a newcomer's view of 1 MiB was refused. Four could likewise take a table's 128 comparisons that no index serves.

**The cause.** A share was fixed when it was taken, and nothing was kept or taken back for someone who held less.

**A table's comparisons: fixed.** Those who hold most give way to a newcomer who would hold less (`query/src/live/allowance.rs`), and are told at once, even in a quiet world. No one gives up their last 8 to their like,
so sixteen addresses can still fill a table for other guests: they are then just sixteen modest players. Guests and accounts each have a claim to half.
The tests are `stories/allowance.rs`, and `those_who_have_a_tables_allowance_give_way_to_a_newcomer_even_in_a_quiet_world` on real nodes.
At first only a feed's own watchers were looked at, so a hoarder who gave way took along anyone whose `COUNT(*)` or the like came to the same plain query, however little they held.
Those now count too (`a_hoarder_who_gives_way_does_not_take_along_one_whose_query_comes_to_theirs`).
A second reading did not break that, with hoarders of counts either. It did find a way round the allowance: a plain query that a `COUNT(*)` had come to first was counted only in that, so one guest could watch it too, drop the count,
and repeat, 300 times in the test. It is now counted, and needs room, as soon as anyone asks for it (`a_query_that_another_came_to_first_still_counts_against_the_allowance`).

**Memory: partly fixed.** Part of it is now kept for those who are not guests, and part is a reserve, of which a party may hold only a 128th of what is free (`views/src/memory.rs`). On a node of 64 GiB, fifty addresses leave a guest 8 MiB,
and no number of them touches an account's room. The tests are `fifty_addresses_leave_room_for_a_large_view` and `no_number_of_guests_takes_the_room_of_an_account`.

**What it cost.** On a full table, a player with over 8 such comparisons can now be disconnected, where the newcomer used to be refused. Five addresses can bring that about for a guest who has 32. The new rooms come out of that for small views, which is half as large, though small views may use the reserve too. By calculation, 5,000 guests on a node of 4 GiB can each have 188 KiB, where they could have 208.

**One who gave way was an offender,** and could read nothing for 5 s, since gateways closed them just as they close a feed that is too costly. They no longer are. The test on real nodes, above, shows that too.

**What is left.** Some 300 addresses leave a guest less than 1 MiB on that node, and fifty do on one of 4 GiB. The expected failure is `four_hundred_addresses_leave_room_for_a_guests_large_view`.

**Taking memory back was built, and undone.** One who had no room left took it from the party whose views of over 512 KiB held most. That raised 300 addresses to about 700, but only if they used large views.
And it gave them a worse attack: fill the rooms with small views, and ask for more, so that the large views left to close are the honest ones. With the rooms alone, and no sockets:

| Node | Honest views | Addresses that closed them all | Connections | Views that got back in |
|---|---|---|---|---|
| 4 GiB | 3 of 24 MiB | 16 | 1,000 | 0 |
| 4 GiB | 20 of 4 MiB | 48 | 1,200 | 0 |
| 4 GiB | 100 of 1 MiB | 266 (the first at 40) | 1,500 | 0 |
| 64 GiB | 3 of 24 MiB | 21 | 2,500 | 0 |
| 64 GiB | 100 of 1 MiB | 271 (the first at 45) | 4,900 | 62 |

Taking back small views too would let a newcomer close the crowd behind a school's address. Guests who fill a node look just like an honest crowd, so any rule that closes them for a newcomer closes that crowd for a hostile one. To refuse the newcomer does less harm.

**Second reading.** It holds that some number of addresses fills the rooms, and that taking memory back hands them a worse attack. It does not hold for the number in the test: a share of the reserve that was fixed at 1 MiB would let over a thousand in.
But that would refuse the view of 8 MiB which `fifty_addresses_leave_room_for_a_large_view` requires, and thinner shares of what is free only trade one of those figures for the other. So nothing was changed.
