package io.domicile.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ProposalsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    /** Only the pending changes, so a read of any other fails. */
    private final TreeMap<Long, Change> log = new TreeMap<>();

    private final List<Proposals.Confirmation> finishedConfirmations = new ArrayList<>();
    private final Proposals proposals =
            new Proposals(index -> ChangeView.copyOf(log.get(index)), finishedConfirmations::add);

    /** Customers share the low half of their digests, and the keys of different customers share their hashes. */
    @Test
    void agreesWithSearchOfLogDespiteCollisions() {
        List<Long> completedIndexes = new ArrayList<>();
        for (long next = 1; next <= 20_000; next++) {
            long index = next;
            Change change = drawChange(index);
            log.put(index, change);
            proposals.add(index, ChangeView.copyOf(change), _ -> completedIndexes.add(index));
            while (log.size() > random.nextInt(200)) {
                proposals.complete(log.firstKey());
                log.pollFirstEntry();
            }
            if (index % 1_000 == 0) {
                proposals.abandonAll();
                log.clear();
            }
            verifyLookup(random.nextInt(2), drawDigestLow(), drawKey());
        }
        assertThat(completedIndexes)
                .isEqualTo(LongStream.rangeClosed(1, 20_000).boxed().toList());
    }

    @Test
    void onlyTheCommitOfALaterProposalConfirms() {
        addProposal(1);
        Proposals.Confirmation first = proposals.requestConfirmation();
        addProposal(2);
        Proposals.Confirmation second = proposals.requestConfirmation();

        proposals.complete(1);
        assertThat(finishedConfirmations).isEmpty();
        assertThat(first.isCommitted()).isFalse();

        proposals.complete(2);
        assertThat(finishedConfirmations).containsExactly(first, second);
        assertThat(first.isCommitted()).isTrue();
        assertThat(second.isCommitted()).isFalse();
    }

    @Test
    void abandonedProposalConfirmsNothing() {
        addProposal(1);
        Proposals.Confirmation confirmation = proposals.requestConfirmation();
        addProposal(2);

        proposals.abandonAll();

        assertThat(finishedConfirmations).containsExactly(confirmation);
        assertThat(confirmation.isCommitted()).isFalse();
    }

    private void addProposal(long index) {
        proposals.add(index, ChangeView.copyOf(drawChange(index)), Completion.IGNORE);
    }

    private void verifyLookup(long digestHigh, long digestLow, ByteString key) {
        List<Change> changes = log.descendingMap().values().stream()
                .filter(change -> change.getDigestHigh() == digestHigh && change.getDigestLow() == digestLow)
                .toList();
        Proposals.Proposal last = proposals.findLast(digestHigh, digestLow);
        assertThat(last == null).isEqualTo(changes.isEmpty());
        if (last != null) {
            assertThat(proposals.readHeader(last).toMessage())
                    .isEqualTo(changes.getFirst().getHeader());
            StoredRecord expected = changes.stream()
                    .flatMap(change -> change.getMutationsList().stream())
                    .filter(mutation -> mutation.getKey().equals(key))
                    .findFirst()
                    .orElse(null);
            RecordView actual = proposals.findMutation(last, Slice.copyOf(key));
            assertThat(actual == null ? null : actual.toMessage()).isEqualTo(expected);
        }
    }

    private Change drawChange(long index) {
        Change.Builder change =
                Change.newBuilder().setDigestHigh(random.nextInt(2)).setDigestLow(drawDigestLow());
        change.getHeaderBuilder().setSequence(index);
        change.addMutationsBuilder().setKey(ByteString.copyFromUtf8("result " + index));
        change.addMutationsBuilder().setKey(drawKey()).setVersion(index);
        return change.build();
    }

    private ByteString drawKey() {
        return ByteString.copyFromUtf8("key " + random.nextInt(3));
    }

    private long drawDigestLow() {
        CRC32C checksum = new CRC32C();
        checksum.update(drawKey().toByteArray());
        return checksum.getValue();
    }
}
