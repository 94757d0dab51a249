/** The workload file: its fields, validation and scaling, and the random distributions that it describes. */
package io.domicile.bench.workload;
