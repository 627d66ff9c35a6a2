# Where the time goes

## The question

Among 309 hosts, where does the main job spend its time: in starting, under steady load, as a sale opens, when its owner loses power, and as a tour of ten shows opens?
Packets' cost, stolen time and the move to a larger host exist only on separate machines, and the sale's opening was ten times slower among 309 than among 33.

A run of 33 hosts comes first, with a tour of three. It proves the script, and is the base for measuring cures.
