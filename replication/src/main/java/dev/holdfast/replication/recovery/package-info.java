/** The write-ahead log's records, and what a starting node makes of them (D2, D3). */
package dev.holdfast.replication.recovery;
