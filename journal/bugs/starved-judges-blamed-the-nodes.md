# Starved judges blamed the nodes for their own delays

Two reports were probably their judges' mistakes. Independent tests brought each picture back, and traced it. The first runs kept no such records, so for them this is an inference.

**Two approved holds expired in a flood on loopback.** With its provider on a third of a core, the same audit again blamed two. A record of the packets showed that both attempts had timed out, and that the node had closed their connections 59 ms before the 200s were written.
The provider had not yet read that close. Among 434,706 expiries, none followed a 200 on an open connection. That audit is not in this repository.

**Attempts arrived over a second after their deadlines.** The outside check dated an attempt when its bank handled it. One run had 195 such attempts, and by the kernel's time of arrival none was even 250 ms late.
Its rule L2 now goes by the kernel (`bank.py`), with the same limit. [On a starved machine](../old-reports-staged-again.md), the old rule then blamed 31 attempts of one record, and the new one none.
