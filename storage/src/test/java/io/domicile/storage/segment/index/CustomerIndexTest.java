package io.domicile.storage.segment.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.RecordStore.IndexEntry;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CustomerIndexTest {
    private static final int SEED_COUNT = 12;
    private static final int STEP_COUNT = 12_000;

    enum Distribution {
        UNIFORM,
        FEW_PARTITIONS,
        ASCENDING,
        EQUAL_HIGH_HALVES
    }

    /** What the index must return for one digest. */
    private static final class ExpectedEntry {
        CustomerHeader header;
        LongList state;
        boolean isVisible;
    }

    /** One seeded run of random operations on an index and on a {@link TreeMap}. */
    private static final class Comparison {
        private final NavigableMap<Digest, ExpectedEntry> model = new TreeMap<>();
        private final List<Customer> pinnedCustomers = new ArrayList<>();
        private final SplittableRandom random;
        private final Distribution distribution;
        private final CustomerIndex index;
        private long lastHigh;

        Comparison(CustomerIndex index, Distribution distribution, long seed) {
            this.index = index;
            this.distribution = distribution;
            random = new SplittableRandom(seed);
        }

        void runStep() {
            int choice = random.nextInt(2_000);
            if (choice < 800) {
                changeCustomer(drawDigest());
            } else if (choice < 1_300) {
                changeCustomer(pickDigest());
            } else if (choice < 1_900) {
                compareCustomer(choice % 4 == 0 ? drawDigest() : pickDigest());
            } else if (choice < 1_950) {
                togglePin();
            } else if (choice < 1_997) {
                compareListing(drawRange(), 1 + random.nextInt(300));
            } else if (choice < 1_999) {
                removeRange(drawRange());
            } else {
                deleteRemovedCustomers();
            }
        }

        void compareAllCustomers() {
            model.keySet().forEach(this::compareCustomer);
            compareListing(DigestRange.ALL, Integer.MAX_VALUE);
        }

        void removeRange(DigestRange range) {
            index.removeRange(range);
            model.subMap(range.first(), true, range.last(), true).values().forEach(entry -> entry.isVisible = false);
        }

        void deleteRemovedCustomers() {
            new DigestCursor(index, List.of(DigestRange.ALL)).forEachRemaining(this::loadCustomer);
            assertThat(model.values()).allMatch(entry -> entry.isVisible);
        }

        private Customer loadCustomer(Digest digest) {
            Customer customer = index.findOrAdd(digest.high(), digest.low());
            if (index.takeRemoval(customer) && customer.isPresent()) {
                assertThat(model.remove(digest).isVisible).isFalse();
                customer.addPin();
                customer.setPresent(false);
                customer.descriptor = Address.NONE;
                customer.extents = Runs.EMPTY;
                customer.deadExtents = Runs.EMPTY;
                index.removePin(customer);
            }
            return customer;
        }

        private void changeCustomer(Digest digest) {
            Customer customer = loadCustomer(digest);
            assertThat(customer.isPresent()).isEqualTo(model.containsKey(digest));
            if (!customer.isPresent()) {
                index.addCustomer(customer);
            }
            ExpectedEntry expected = new ExpectedEntry();
            expected.header = CustomerHeader.newBuilder()
                    .setSequence(drawNumber())
                    .setVersion(drawNumber())
                    .setGeneration((int) drawNumber())
                    .setWatermarkMillis(drawNumber())
                    .setLatestRequestMillis(drawNumber())
                    .setRequestOffsetMillis(drawNumber())
                    .setCommitTime(drawNumber())
                    .setClockReading(drawNumber())
                    .setFirstDeadlineMillis(drawNumber() >>> Byte.SIZE)
                    .setJournalExpiryMillis(drawNumber() >>> Byte.SIZE)
                    .setWriteAgeMicros(drawNumber() >>> Byte.SIZE)
                    .build();
            index.writeHeader(customer, new HeaderView().copyFrom(expected.header));
            customer.descriptor = drawNumber();
            customer.extents = random.longs(random.nextInt(random.nextInt(50) == 0 ? 100 : 4))
                    .toArray();
            customer.deadExtents = random.longs(random.nextInt(random.nextInt(200) == 0 ? 10_000 : 3))
                    .toArray();
            customer.lastChangePosition = drawNumber();
            customer.setCacheEntries(drawNumber());
            customer.setShadowedBytes(drawNumber());
            customer.setDeltaFloorSequence(drawNumber());
            customer.setScannedPrefixTag(random.nextInt(Customer.MAX_PREFIX_TAG + 1));
            expected.state = copyState(customer);
            expected.isVisible = true;
            model.put(digest, expected);
        }

        private void compareCustomer(Digest digest) {
            index.prefetchCustomers(LongArrayList.of(digest.high(), random.nextLong()));
            ExpectedEntry expected = model.get(digest);
            HeaderView header = new HeaderView();
            boolean isVisible = index.readVisibleHeader(digest.high(), digest.low(), header) >= 0;
            assertThat(isVisible ? header.toMessage() : null)
                    .isEqualTo(expected != null && expected.isVisible ? expected.header : null);
            if (expected != null) {
                assertThat(index.hasDescriptor(digest.high(), digest.low()))
                        .isEqualTo(expected.state.getLong(0) != Address.NONE);
                Customer customer = index.find(digest);
                assertThat(copyState(customer).toLongArray()).isEqualTo(expected.state.toLongArray());
                index.readHeader(customer, header);
                assertThat(header.toMessage()).isEqualTo(expected.header);
            }
        }

        private void compareListing(DigestRange range, int limit) {
            assertThat(index.listVisibleCustomers(range.first(), range.last(), limit))
                    .isEqualTo(model.subMap(range.first(), true, range.last(), true).entrySet().stream()
                            .filter(entry -> entry.getValue().isVisible)
                            .limit(limit)
                            .map(entry -> new IndexEntry(
                                    entry.getKey(), entry.getValue().header.getSequence()))
                            .toList());
            assertThat(index.getVisibleCount())
                    .isEqualTo(model.values().stream()
                            .filter(entry -> entry.isVisible)
                            .count());
        }

        private void togglePin() {
            Customer customer = index.find(pickDigest());
            if (customer != null && random.nextBoolean()) {
                customer.addPin();
                pinnedCustomers.add(customer);
            } else if (!pinnedCustomers.isEmpty()) {
                Customer pinned = pinnedCustomers.removeFirst();
                assertThat(index.find(pinned.getDigest())).isSameAs(pinned);
                index.removePin(pinned);
            }
        }

        private Digest drawDigest() {
            if (random.nextInt(500) == 0) {
                return random.nextBoolean() ? Digest.MIN : Digest.MAX;
            }
            lastHigh = switch (distribution) {
                case UNIFORM -> random.nextLong();
                case FEW_PARTITIONS -> random.nextInt(5) * (Long.MAX_VALUE / 3) + random.nextLong(Long.MAX_VALUE / 50);
                case ASCENDING -> lastHigh + random.nextLong(1L << 50);
                case EQUAL_HIGH_HALVES -> random.nextInt(-20, 20) * (Long.MAX_VALUE / 20);
            };
            return new Digest(lastHigh, random.nextLong());
        }

        private Digest pickDigest() {
            long high = distribution == Distribution.ASCENDING
                    ? random.nextLong(lastHigh + 1)
                    : drawDigest().high();
            return Objects.requireNonNullElse(model.ceilingKey(new Digest(high, random.nextLong())), Digest.MAX);
        }

        private DigestRange drawRange() {
            List<Digest> bounds = Stream.of(pickDigest(), pickDigest(), drawDigest())
                    .sorted()
                    .skip(random.nextInt(2))
                    .toList();
            return new DigestRange(bounds.get(0), bounds.get(1));
        }

        /** Covers each length of a packed field. */
        private long drawNumber() {
            return random.nextInt(8) == 0 ? 0 : random.nextLong() >>> random.nextInt(Long.SIZE);
        }

        private static LongList copyState(Customer customer) {
            LongList state = LongArrayList.of(
                    customer.descriptor,
                    customer.flags,
                    customer.sequence,
                    customer.generation,
                    customer.lastChangePosition,
                    customer.getCacheEntries(),
                    customer.getShadowedBytes(),
                    customer.getDeltaFloorSequence(),
                    customer.extents.length);
            state.addElements(state.size(), customer.extents);
            state.addElements(state.size(), customer.deadExtents);
            return state;
        }
    }

    @ParameterizedTest
    @EnumSource
    void agreesWithSortedMap(Distribution distribution) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            // The pages have 256 B to 64 KiB, in the heap and outside it.
            int segmentBytes = (16 << 20) >> seed;
            try (CustomerIndex index =
                    new CustomerIndex(new SegmentStoreSettings(segmentBytes, 1, 1, 1, 1 + seed % 5, 0, 0))) {
                Comparison comparison = new Comparison(index, distribution, seed);
                for (int step = 0; step < STEP_COUNT; step++) {
                    comparison.runStep();
                }
                comparison.compareAllCustomers();

                comparison.pinnedCustomers.forEach(index::removePin);
                comparison.removeRange(DigestRange.ALL);
                comparison.deleteRemovedCustomers();
                assertThat(index.getEntryCount())
                        .as("entries with seed %d", seed)
                        .isLessThanOrEqualTo(5);
            }
        }
    }

    @Test
    void freesMemoryOfDeletedEntriesAndAtClose() {
        CustomerIndex index = new CustomerIndex(SegmentStoreSettings.DEFAULT);
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 400_000; count++) {
            index.addCustomer(index.findOrAdd(random.nextLong(), random.nextLong()));
        }
        assertThat(index.getMemoryBytes()).isGreaterThan(12L << 20);

        DigestRange range = new DigestRange(new Digest(1L << 58, 0), Digest.MAX);
        index.removeRange(range);
        new DigestCursor(index, List.of(range))
                .forEachRemaining(digest -> index.find(digest).setPresent(false));

        assertThat(index.getMemoryBytes()).isEqualTo(4L << 20);
        assertThat(index.listVisibleCustomers(Digest.MIN, Digest.MAX, Integer.MAX_VALUE))
                .hasSizeBetween(6_000, 6_500);
        index.close();
        assertThat(index.getMemoryBytes()).isZero();
    }

    @Test
    void refusesChangeOfUnloadedCustomer() {
        try (CustomerIndex index = new CustomerIndex(new SegmentStoreSettings(256, 1, 1, 1, 1, 0, 0))) {
            Customer unpinned = index.findOrAdd(1, 1);
            index.findOrAdd(2, 2);

            assertThatIllegalStateException().isThrownBy(() -> unpinned.setCacheEntries(1));
            assertThatIllegalStateException().isThrownBy(unpinned::addPin);
        }
    }
}
