/** The payment provider, which notes every call and answers after a fixed delay. */
package dev.holdfast.bench.provider;
