# Node ids left their incarnation's range

An incarnation had 1,000 node ids, and a map may list 5,000 nodes. The 1,001st addition took the first id of the next
incarnation, which a recovery that had lost this map would allocate again. Refusing that addition would lower a published
limit, and wider ranges would overlap the ids of stored maps. Each further thousand therefore lies 400,000,000 higher.
