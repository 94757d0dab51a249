package io.domicile.protocol;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** What the holder of a certificate may do, within the certificate's jurisdiction. Whatever is not listed is refused. */
public enum Role {
    APP(
            Permission.MONITOR,
            Permission.CONNECT,
            Permission.LOCATE,
            Permission.READ_DATA,
            Permission.ACCESS_DATA,
            Permission.REHOME),
    ADMIN(
            Permission.MONITOR,
            Permission.CONNECT,
            Permission.LOCATE,
            Permission.READ_DATA,
            Permission.ACCESS_DATA,
            Permission.REHOME,
            Permission.RESTORE_DATA,
            Permission.LIST_DIGESTS,
            Permission.READ_FEED,
            Permission.OPERATE),
    /** Also replicates, and makes requests for HTTP callers after checking their role. */
    NODE(
            Permission.MONITOR,
            Permission.CONNECT,
            Permission.LOCATE,
            Permission.READ_DATA,
            Permission.ACCESS_DATA,
            Permission.REHOME,
            Permission.RESTORE_DATA,
            Permission.LIST_DIGESTS,
            Permission.READ_FEED,
            Permission.OPERATE,
            Permission.WRITE_CATALOG),
    MONITOR(Permission.MONITOR),
    READER(Permission.MONITOR, Permission.CONNECT, Permission.LOCATE, Permission.READ_DATA),
    OPERATOR(
            Permission.MONITOR,
            Permission.CONNECT,
            Permission.LOCATE,
            Permission.REHOME,
            Permission.LIST_DIGESTS,
            Permission.OPERATE),
    FEED(
            Permission.MONITOR,
            Permission.CONNECT,
            Permission.LOCATE,
            Permission.READ_DATA,
            Permission.LIST_DIGESTS,
            Permission.READ_FEED),
    BACKUP(Permission.MONITOR, Permission.CONNECT, Permission.LOCATE, Permission.BACK_UP);

    @SuppressWarnings("ImmutableEnumChecker") // Never changed after the constructor.
    private final Set<Permission> permissions;

    Role(Permission first, Permission... others) {
        permissions = EnumSet.of(first, others);
    }

    /** Returns the roles of applications, operators and tools: all but {@link #NODE}. */
    public static List<Role> listUserRoles() {
        return Arrays.stream(values()).filter(role -> role != NODE).toList();
    }

    /** Returns the role whose {@link #getRoleName} is {@code roleName}. */
    public static Optional<Role> findRole(String roleName) {
        return Arrays.stream(values())
                .filter(role -> role.getRoleName().equals(roleName))
                .findFirst();
    }

    public boolean hasPermission(Permission permission) {
        return permissions.contains(permission);
    }

    /** Returns the name in certificates, file names and options, such as {@code app}. */
    public String getRoleName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the message for {@code action}, which needs a {@code permission} that this role lacks. */
    public String describeRefusal(String action, Permission permission) {
        List<String> names = listUserRoles().stream()
                .filter(role -> role.hasPermission(permission))
                .map(Role::getRoleName)
                .toList();
        String requiredRoles = names.isEmpty() ? NODE.getRoleName() : String.join(" or ", names);
        return action + " needs role " + requiredRoles + ", not " + getRoleName();
    }
}
