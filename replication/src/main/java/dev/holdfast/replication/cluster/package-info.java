/** Who is who: nodes, their disks and runs, the shards' records, and who is being heard from. */
package dev.holdfast.replication.cluster;
