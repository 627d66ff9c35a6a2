/** The payment provider, which notes every call and answers as its settings say. */
package dev.holdfast.bench.provider;
