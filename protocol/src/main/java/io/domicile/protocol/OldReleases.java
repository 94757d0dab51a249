package io.domicile.protocol;

/** The refusals of programs before release 0.5.0, each with its upgrade step. Their stored data still opens. */
public final class OldReleases {
    private static final String CAUSE = " runs a release before 0.5.0; ";

    private OldReleases() {}

    public static String describeNode(String nodeName) {
        return "node " + nodeName + CAUSE
                + "upgrade every node to 0.5.0 first, or stop all nodes and start them with the new release";
    }

    public static String describeAgent() {
        return "the backup agent" + CAUSE + "restart it with the release of the nodes";
    }

    /** {@code subject} names the client. */
    public static String describeClient(String subject) {
        return subject + CAUSE + "upgrade the Java client or the command line to 0.5.0 or later";
    }
}
