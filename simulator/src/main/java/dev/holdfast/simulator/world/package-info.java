/** A cluster of machines that run the production code, and the services around it. */
package dev.holdfast.simulator.world;
