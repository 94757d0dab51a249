/** The kv adapter and the server process for RheaKV. */
package io.domicile.comparison.rheakv;
