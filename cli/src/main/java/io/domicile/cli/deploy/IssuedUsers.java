package io.domicile.cli.deploy;

import io.domicile.cli.directory.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The users who have a certificate from a cluster directory. A directory from before version 0.2.0 has no such list. */
record IssuedUsers(ClusterDirectory directory) {
    void createList() throws IOException {
        Files.writeString(getFile(), "");
    }

    boolean hasList() {
        return Files.exists(getFile());
    }

    void addUser(String region, String name) throws IOException {
        if (hasList()) {
            Files.writeString(
                    getFile(), region + " " + name + "\n", StandardOpenOption.APPEND, StandardOpenOption.SYNC);
        }
    }

    boolean containsUser(String region, String name) throws IOException {
        return Files.readAllLines(getFile()).contains(region + " " + name);
    }

    Path getFile() {
        return directory.root().resolve("users.txt");
    }
}
