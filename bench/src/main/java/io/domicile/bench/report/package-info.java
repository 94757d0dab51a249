/** Latency histograms and counters, the limits that they must keep, and the report as JSON and as text. */
package io.domicile.bench.report;
