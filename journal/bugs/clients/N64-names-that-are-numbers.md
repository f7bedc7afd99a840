# N64. A name that is a number was taken for another world's or node's id

**How it showed.** The world `1` had been deleted. `reprise restore --world 1 --data …` brought it back with the rows of the world `2`, whose id was 1. Likewise `reprise node lost 3`, when no node had that name,
shut out for ever the disk of a node that was down and had that id.

**Cause.** A copy that is set aside, and a retired node, go by their ids. So any name that was not listed was tried as an id.

**Fix.** Only an id that has no name is taken.

**Test.** `namesakes::a_folder_does_not_give_one_world_for_another_whose_name_is_its_id`, and `accepted_losses::a_number_that_is_no_nodes_name_does_not_condemn_the_listed_node_that_has_that_id`.

**Cost.** None.

**Second reading.** If the folder's directory could not be read, every id was without a name, and the same happened. A number is then refused, and `by-id-7` reaches a world.
The test is `namesakes::nor_does_it_if_its_directory_cannot_be_read`.
