/** The nodes' side of transactions across customers: intents, decisions and fences, and the agent that completes them. */
@NullMarked
package io.domicile.core.transaction;

import org.jspecify.annotations.NullMarked;
