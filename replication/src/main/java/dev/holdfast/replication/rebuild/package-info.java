/** Makes a lost coordinator's data again from what the nodes' disks remember (R1 to R6). */
package dev.holdfast.replication.rebuild;
