/** What replicas say to each other, and its form in a frame. */
package dev.holdfast.replication.message;
