/** The servers, seen as an operator sees them: started, measured and harmed from outside. */
package dev.holdfast.bench.cluster;
