# N13. A tenant's claim moved other worlds' positions

**How it showed.** A tenant claimed position 2⁵² in a restore and deleted the world. One new name in 1,024 then began there, and a tenant's restore of such a
world under another name opened at a lower position.

**Cause.** Names share the rows that hold deleted worlds' last positions. And a claim beyond what is believed was lowered without a word.

**Fix.** A position beyond 3 × 2⁵⁰ is kept in a row for that name alone, under a hash that cannot be forged. So no one can start another's world within 2⁵⁰ of the
bound. A restore that could not open beyond the old position is refused. That leaves only a name that has itself made such a claim, whose tenant can still restore it under that name.

**Test.** `directory::a_position_that_only_a_claim_can_reach_moves_no_other_name` and
`restoring::a_tenant_restores_such_a_world_under_its_own_name_and_is_refused_under_another`, among the world's scenarios.

**Cost.** One more row in the directory for each name that has come so far.
