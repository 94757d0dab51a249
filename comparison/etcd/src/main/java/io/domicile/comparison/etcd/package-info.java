/** The kv adapter for etcd. */
package io.domicile.comparison.etcd;
