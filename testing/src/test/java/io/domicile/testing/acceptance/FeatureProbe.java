package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.Main;
import io.domicile.cli.connection.BackupClient;
import io.domicile.cli.console.Console;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.Part;
import io.domicile.client.RequestOptions;
import io.domicile.core.customer.ResultKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.PartQuery;
import io.domicile.protocol.wire.StoredResult;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;

/** Observes which gated features the nodes of {@code eu} use for new customers. Its backup agent must be of this release. */
final class FeatureProbe {
    enum Feature {
        /** The stored result of a first part that only reads has {@code has_own_version}. */
        RESULT_VERSION(FeatureSet.RELEASE_0_5_LEVEL),
        /** A keyed transaction with one writing part leaves links. */
        LINK_OF_SINGLE_WRITER(FeatureSet.RELEASE_0_5_LEVEL),
        /** A re-home and a transaction can use the same idempotency key. */
        OPERATOR_KEY_NAMESPACE(FeatureSet.RELEASE_0_5_LEVEL),
        /** The repeat of an import skips a record that was deleted since, where it would otherwise reject the line. */
        IMPORT_RECEIPT(FeatureSet.RELEASE_0_6_LEVEL),
        /** A purge has {@code Move.erases_read_numbers}. */
        PURGE_OF_READ_NUMBERS(FeatureSet.RELEASE_0_5_LEVEL);

        private final int level;

        Feature(int level) {
            this.level = level;
        }
    }

    private static final String REGION = "eu-1";

    private final ClusterExtension cluster;
    private final DomicileClient client;
    private final BlockingClient blockingClient;
    private final String idPrefix;

    private FeatureProbe(ClusterExtension cluster, DomicileClient client, String idPrefix) {
        this.cluster = cluster;
        this.client = client;
        blockingClient = client.asBlocking();
        this.idPrefix = idPrefix;
    }

    static Set<Feature> listFeaturesUpTo(int level) {
        Set<Feature> features = EnumSet.allOf(Feature.class);
        features.removeIf(feature -> feature.level > level);
        return features;
    }

    /** Each call needs another {@code idPrefix}. */
    static Set<Feature> listUsedFeatures(ClusterExtension cluster, String idPrefix) {
        try (DomicileClient client = cluster.openClient(REGION, "admin")) {
            return new FeatureProbe(cluster, client, idPrefix).probeFeatures();
        }
    }

    private Set<Feature> probeFeatures() {
        Set<Feature> features = EnumSet.noneOf(Feature.class);
        String readerId = createCustomer("reader");
        String writerId = createCustomer("writer");
        String purgedId = createCustomer("purged");
        RequestOptions options = RequestOptions.withIdempotencyKey("key");
        blockingClient.transactAcross(
                List.of(Part.of(readerId, Operation.get("balance")), Part.of(writerId, Operation.add("balance", 1))),
                options);
        try {
            blockingClient.rehome(readerId, "eu-2", null, options);
            features.add(Feature.OPERATOR_KEY_NAMESPACE);
        } catch (DomicileException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.IDEMPOTENCY_MISMATCH);
        }
        cluster.runCommand("customer", "purge", purgedId, "--wait", "--yes").requireSuccess();
        cluster.runCommand("backup", "create", "--region=" + REGION).requireSuccess();
        if (readBackup(readerId, BackupQuery.newBuilder().setIncludesSystemRecords(true)).getRecordsList().stream()
                .filter(record -> ResultKeys.isKeyedResult(record))
                .anyMatch(record -> Slice.copyOf(record.getValue())
                        .parseMessage(StoredResult.parser())
                        .getHasOwnVersion())) {
            features.add(Feature.RESULT_VERSION);
        }
        PartQuery.Builder allParts = PartQuery.newBuilder().setAfterTime(0).setEndTime(Long.MAX_VALUE);
        if (readBackup(writerId, BackupQuery.newBuilder().setParts(allParts)).getPartsList().stream()
                .anyMatch(part -> part.getCounterpartDigestsCount() > 0)) {
            features.add(Feature.LINK_OF_SINGLE_WRITER);
        }
        List<Move> moves = readBackup(purgedId, BackupQuery.newBuilder())
                .getHeader()
                .getPlacement()
                .getMovesList();
        assertThat(moves).singleElement().matches(Move::getPurge);
        if (moves.getFirst().getErasesReadNumbers()) {
            features.add(Feature.PURGE_OF_READ_NUMBERS);
        }
        if (skipsImportedLine()) {
            features.add(Feature.IMPORT_RECEIPT);
        }
        return features;
    }

    private boolean skipsImportedLine() {
        String customerId = idPrefix + "imported";
        String line = "{\"customer\": \"%s\", \"key\": \"key\", \"value\": \"value\"}".formatted(customerId);
        IntSupplier importer = () -> Main.runCommand(
                new Console(new ByteArrayInputStream(line.getBytes(StandardCharsets.UTF_8)), System.out, System.err),
                "import",
                "-",
                "--dir=" + cluster.getDirectory());
        assertThat(importer.getAsInt()).isZero();
        blockingClient.delete(customerId, "key");
        int exitCode = importer.getAsInt();
        assertThat(blockingClient.getAll(customerId, List.of("key")).results()).noneMatch(OperationResult::exists);
        return exitCode == 0;
    }

    private String createCustomer(String name) {
        blockingClient.createCustomer(idPrefix + name, REGION);
        return idPrefix + name;
    }

    /** Returns the customer's state at the restore point, and its newest header. */
    private BackupCustomer readBackup(String customerId, BackupQuery.Builder query) {
        Topology topology = ClusterDirectory.open(cluster.getDirectory()).topology();
        CredentialFiles credentials = new CredentialFiles(
                cluster.getCredentialFile(REGION, "admin", "ca"),
                cluster.getCredentialFile(REGION, "admin", "cert"),
                cluster.getCredentialFile(REGION, "admin", "key"));
        Digest digest = client.computeDigest(customerId);
        BackupCustomer.Builder customer = BackupCustomer.newBuilder();
        try (BackupClient backup = new BackupClient(
                topology,
                topology.findJurisdiction("eu").orElseThrow().backups().getFirst(),
                credentials)) {
            backup.readCustomers(query.setTime(backup.fetchReport().getRestorePoint())
                            .setDigestHigh(digest.high())
                            .setDigestLow(digest.low())
                            .setLastDigestHigh(digest.high())
                            .setLastDigestLow(digest.low())
                            .build())
                    .forEachRemaining(customer::mergeFrom);
        }
        return customer.build();
    }
}
