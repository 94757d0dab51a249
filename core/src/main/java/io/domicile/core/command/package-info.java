/**
 * The rules that all commands on a customer share. A {@link io.domicile.core.command.CommandSpec} states which states
 * block a command, its evaluator describes the effects, and {@link io.domicile.core.command.ChangeProposer} performs them.
 */
@NullMarked
package io.domicile.core.command;

import org.jspecify.annotations.NullMarked;
