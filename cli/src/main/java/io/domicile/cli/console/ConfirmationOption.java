package io.domicile.cli.console;

import picocli.CommandLine.Option;

/** The {@code --yes} option of a command whose effect cannot be undone. */
public final class ConfirmationOption {
    @Option(names = "--yes", description = "Confirm without a prompt.")
    private boolean isConfirmed;

    public boolean isConfirmed() {
        return isConfirmed;
    }

    /** Like {@link #requireConfirmation}, for a command that loses no data. A script needs no option. */
    @SuppressWarnings("SystemConsoleNull") // As below.
    public void confirmOnTerminal(String effect) {
        if (System.console() != null) {
            requireConfirmation(effect);
        }
    }

    /** Fails with {@code invalid_argument} unless the option is set, or the user accepts {@code effect} on a terminal. */
    @SuppressWarnings("SystemConsoleNull") // JDK 25 again returns null unless the streams are a terminal.
    public void requireConfirmation(String effect) {
        if (!isConfirmed) {
            java.io.Console terminal = System.console();
            CommandException.requireArgument(
                    terminal != null && "yes".equals(terminal.readLine("%s%nType 'yes' to continue: ", effect)),
                    effect + "; pass --yes to confirm");
        }
    }
}
