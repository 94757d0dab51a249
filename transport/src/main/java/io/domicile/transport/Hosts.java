package io.domicile.transport;

import io.netty.util.NetUtil;
import java.util.regex.Pattern;

/** The syntax of every host in a topology, a certificate or a client's endpoint. It resolves no name. */
public final class Hosts {
    public static final int MAX_LENGTH = 253;

    /** Ends the message of an error. */
    public static final String SYNTAX = "an IP address, or a DNS name of letters, digits, hyphens and dots";

    private static final String LABEL = "[A-Za-z0-9](?:[A-Za-z0-9-]{0,61}[A-Za-z0-9])?";

    /** RFC 1123: the last label is not numeric, so a mistyped IPv4 address is no name. */
    private static final Pattern NAME = Pattern.compile("(?:" + LABEL + "\\.)*(?![0-9]+\\.?$)" + LABEL + "\\.?");

    private Hosts() {}

    public static boolean isValid(String host) {
        return host.length() <= MAX_LENGTH
                && (NetUtil.isValidIpV4Address(host)
                        || NetUtil.isValidIpV6Address(host)
                        || NAME.matcher(host).matches());
    }
}
