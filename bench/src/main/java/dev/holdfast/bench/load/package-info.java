/** The buyers: open-loop lanes of requests, each answer judged as it comes. */
package dev.holdfast.bench.load;
