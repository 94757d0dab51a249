package io.domicile.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.domicile.core.customer.Moves;
import io.domicile.core.runtime.Floors;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.CustomerSummary;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveSource;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveSummary;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CustomerResolverTest {
    private static final int INCARNATION = 3;

    @Test
    void preparedDestinationIsToldToRaiseItsCounters() {
        Placement placement = resolvePlacement(createPreparedCopy("eu", 1));

        assertThat(placement.getMoves(0).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
        assertThat(placement.getMoves(0).getIncarnation()).isEqualTo(INCARNATION);
    }

    @Test
    void hintLeadsToLaterPreparedCopyAlthoughCommitIsRevoked() {
        CustomerSummary aborted = CustomerSummary.newBuilder()
                .setGeneration(2)
                .addMoves(
                        MoveSummary.newBuilder().setAttempt(1).setInbound(true).setState(MoveState.MOVE_STATE_ABORTED))
                .build();

        Placement placement =
                resolvePlacement(new ForeignRecord("eu", new Location(1, "us"), aborted), createPreparedCopy("br", 2));

        assertThat(placement.getMovesList())
                .map(Move::getState)
                .containsExactly(MoveState.MOVE_STATE_ABORTING, MoveState.MOVE_STATE_ERASING);
        assertThat(placement.getHintJurisdiction()).isEqualTo("br");
        assertThat(placement.getLost()).isFalse();
    }

    @Test
    void repeatedErasureCoversPreparedCopyWhoseSourceForgotTheMove() {
        CustomerHeader prepared = CustomerHeader.newBuilder()
                .setGeneration(2)
                .setPlacement(Placement.newBuilder()
                        .setResidence(Residence.RESIDENCE_PREPARED)
                        .setHintJurisdiction("us"))
                .build();
        Change.Builder change = Change.newBuilder().setHeader(prepared);

        assertThat(new CustomerResolver("eu", prepared, List.of(), INCARNATION, 0, change).resolve(true))
                .isEqualTo(CustomerResolver.Outcome.ERASED);
        assertThat(change.getClear()).isTrue();
    }

    @Test
    void restoredErasureFollowsAbortOfMoveThatTookItsAttempt() {
        Placement placement = resolvePlacement("", createCopy("eu", 1, Residence.RESIDENCE_STAGING));

        assertThat(placement.getMovesList())
                .map(Move::getDestinationJurisdiction)
                .containsExactly("eu", "");
        assertThat(placement.getMoves(0).getState()).isEqualTo(MoveState.MOVE_STATE_ABORTING);
        assertThat(placement.getErased()).isTrue();
    }

    @Test
    void restoredErasureYieldsToArrivalThatTookItsAttempt() {
        CustomerSummary resident = CustomerSummary.newBuilder()
                .setResidence(Residence.RESIDENCE_RESIDENT)
                .setGeneration(1)
                .build();

        Placement placement = resolvePlacement("", new ForeignRecord("eu", new Location(1, "eu"), resident));

        assertThat(placement.getMovesList())
                .map(Move::getDestinationJurisdiction)
                .containsExactly("eu");
        assertThat(placement.getHintJurisdiction()).isEqualTo("eu");
        assertThat(placement.getErased()).isFalse();
    }

    @Test
    void restoredErasureYieldsToArrivalWithLaterAttempt() {
        CustomerSummary resident = CustomerSummary.newBuilder()
                .setResidence(Residence.RESIDENCE_RESIDENT)
                .setGeneration(2)
                .setSettledAttempt(2)
                .build();

        Placement placement = resolvePlacement("", new ForeignRecord("eu", new Location(2, "eu"), resident));

        assertThat(placement.getErased()).isFalse();
        assertThat(placement.getNeedsWitness()).isFalse();
        assertThat(placement.getMovesList()).isEmpty();
        assertThat(placement.getHintJurisdiction()).isEqualTo("eu");
    }

    @Test
    void restoredErasureFollowsAbortOfMoveWithLaterAttempt() {
        Placement placement = resolvePlacement("", createCopy("eu", 2, Residence.RESIDENCE_STAGING));

        assertThat(placement.getMovesList())
                .map(Move::getDestinationJurisdiction)
                .containsExactly("eu", "");
    }

    @Test
    void repeatedIncarnationStartsAboveVersionsAndEpochsOfItsFirstUse() {
        long firstMillis = Instant.parse("2027-03-01T00:00:00Z").toEpochMilli();

        CustomerHeader first = resolveResident(firstMillis);
        CustomerHeader second = resolveResident(firstMillis + 60_000);

        assertThat(second.getVersion()).isGreaterThan(first.getVersion() + 250_000);
        assertThat(second.getPlacement().getEpoch())
                .isGreaterThan(first.getPlacement().getEpoch() + 25);
    }

    @Test
    void repeatedIncarnationStartsAboveAttemptsOfItsFirstUse() {
        long firstMillis = Instant.parse("2027-03-01T00:00:00Z").toEpochMilli();

        assertThat(resolveResident(firstMillis + 60_000).getPlacement().getAttempt())
                .isGreaterThan(resolveResident(firstMillis).getPlacement().getAttempt());
    }

    @Test
    void wrongClockKeepsCountersInRangeOfIncarnation() {
        Floors floors = Floors.forIncarnation(INCARNATION);
        Floors nextFloors = Floors.forIncarnation(INCARNATION + 1);

        assertThat(List.of(resolveResident(0), resolveResident(Long.MAX_VALUE))).allSatisfy(header -> {
            assertThat(header.getVersion()).isBetween(floors.version(), nextFloors.version() - 1_000_000_000_000L);
            assertThat(header.getPlacement().getEpoch()).isBetween(floors.epoch(), nextFloors.epoch() - 100_000_000L);
        });
    }

    private static CustomerHeader resolveResident(long wallMillis) {
        CustomerHeader restored = CustomerHeader.newBuilder()
                .setPlacement(Placement.newBuilder().setResidence(Residence.RESIDENCE_RESIDENT))
                .build();
        Change.Builder change = Change.newBuilder().setHeader(restored);
        new CustomerResolver("eu", restored, List.of(), INCARNATION, wallMillis, change).resolve(false);
        return change.getHeader();
    }

    @Test
    void activatesPreparedCopyToWhichThirdJurisdictionRefers() {
        CustomerHeader resident = CustomerHeader.newBuilder()
                .setPlacement(Placement.newBuilder().setResidence(Residence.RESIDENCE_RESIDENT))
                .build();
        Change.Builder change = Change.newBuilder().setHeader(resident);
        List<ForeignRecord> records = List.of(
                createPreparedCopy("br", 1),
                new ForeignRecord("eu", new Location(1, "br"), CustomerSummary.getDefaultInstance()));

        new CustomerResolver("us", resident, records, INCARNATION, 0, change).resolve(false);

        assertThat(change.getClear()).isTrue();
        assertThat(change.getHeader().getPlacement().getMovesList())
                .map(Move::getState)
                .containsExactly(MoveState.MOVE_STATE_ERASING);
    }

    @Test
    void arrivalOutranksRestoredErasureOfItsSourceWithSameAttempt() {
        CustomerHeader arrived = CustomerHeader.newBuilder()
                .setGeneration(2)
                .setPlacement(Placement.newBuilder()
                        .setResidence(Residence.RESIDENCE_RESIDENT)
                        .setAttempt(2))
                .build();
        Change.Builder change = Change.newBuilder().setHeader(arrived);
        CustomerSummary erased = CustomerSummary.newBuilder()
                .setGeneration(2)
                .setReconciling(true)
                .build();
        List<ForeignRecord> records = List.of(new ForeignRecord("eu", new Location(2, "eu"), erased));

        new CustomerResolver("us", arrived, records, INCARNATION, 0, change).resolve(false);

        assertThat(change.getClear()).isFalse();
        assertThat(change.getHeader().getPlacement().getResidence()).isEqualTo(Residence.RESIDENCE_RESIDENT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void restoredErasureYieldsToPreparedCopy(int attempt) {
        Placement placement = resolvePlacement("", createPreparedCopy("eu", attempt));

        assertThat(placement.getErased()).isFalse();
        assertThat(placement.getHintJurisdiction()).isEqualTo("eu");
        assertThat(placement.getAttempt()).isEqualTo(attempt);
        assertThat(placement.getMovesList())
                .map(Move::getAttempt, Move::getState, Move::getDestinationJurisdiction)
                .containsExactly(tuple(attempt, MoveState.MOVE_STATE_ERASING, "eu"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void provenErasureAbortsPreparedCopyThatFollowsRestoredErasure(int attempt) {
        Placement placement = resolvePlacement("", true, createPreparedCopy("eu", attempt));

        assertThat(placement.getErased()).isTrue();
        assertThat(placement.getMovesList())
                .map(Move::getState, Move::getDestinationJurisdiction)
                .containsExactly(tuple(MoveState.MOVE_STATE_ABORTING, "eu"), tuple(MoveState.MOVE_STATE_ERASING, ""));
    }

    @Test
    void preparedCopyStaysWhileItsSourceReconcilesRestoredErasure() {
        CustomerHeader prepared = createPreparedHeader();
        Change.Builder change = Change.newBuilder().setHeader(prepared);
        CustomerSummary erased = CustomerSummary.newBuilder()
                .setGeneration(1)
                .setReconciling(true)
                .addMoves(MoveSummary.newBuilder().setAttempt(1).setState(MoveState.MOVE_STATE_ERASING))
                .build();
        List<ForeignRecord> records = List.of(new ForeignRecord("eu", new Location(1, "eu"), erased));

        new CustomerResolver("us", prepared, records, INCARNATION, 0, change).resolve(false);

        assertThat(change.getClear()).isFalse();
        assertThat(change.getHeader().getPlacement().getResidence()).isEqualTo(Residence.RESIDENCE_PREPARED);
        assertThat(change.getHeader().getPlacement().getSettledAttempt()).isZero();
    }

    /** The customer moved from {@code eu} to {@code us}, and on to {@code br}. {@code eu} has no trace of that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void arrivalStaysUnsettledWhileItsSourceReconciles(boolean isSourceReconciling) {
        Placement.Builder arrived = Placement.newBuilder();
        Moves.recordSource(arrived, 1, "eu");
        Move departure = Move.newBuilder()
                .setAttempt(2)
                .setArrivalAttempt(1)
                .setDestinationJurisdiction("br")
                .build();
        CustomerHeader departed =
                Moves.commit(Change.newBuilder(), arrived.build(), departure).getHeader();
        Change.Builder change = Change.newBuilder().setHeader(departed);
        CustomerSummary resident = CustomerSummary.newBuilder()
                .setResidence(Residence.RESIDENCE_RESIDENT)
                .setGeneration(2)
                .build();
        List<ForeignRecord> records = List.of(new ForeignRecord("br", new Location(2, "br"), resident));
        CustomerResolver resolver = new CustomerResolver("us", departed, records, INCARNATION, 0, change);
        resolver.setOtherJurisdictions(isSourceReconciling ? Set.of("eu") : Set.of(), Set.of());

        resolver.resolve(false);

        assertThat(change.getHeader().getPlacement().getSettledAttempt()).isEqualTo(isSourceReconciling ? 0 : 2);
    }

    @Test
    void copyThatHintActivatesKeepsItsSource() {
        CustomerHeader prepared = createPreparedHeader();
        Change.Builder change = Change.newBuilder().setHeader(prepared);
        List<ForeignRecord> records =
                List.of(new ForeignRecord("br", new Location(1, "us"), CustomerSummary.getDefaultInstance()));
        CustomerResolver resolver = new CustomerResolver("us", prepared, records, INCARNATION, 0, change);
        resolver.setOtherJurisdictions(Set.of("eu"), Set.of());

        assertThat(resolver.resolve(false)).isEqualTo(CustomerResolver.Outcome.ARRIVED);

        assertThat(change.getHeader().getPlacement().getMoveSourcesList())
                .map(MoveSource::getAttempt, MoveSource::getJurisdiction)
                .containsExactly(tuple(1, "eu"));
    }

    @Test
    void attemptExceedsThoseAbroadThatWrongClockHasRaised() {
        int foreignAttempt = Floors.forIncarnation(INCARNATION + 50).attempt();
        CustomerHeader resident = CustomerHeader.newBuilder()
                .setPlacement(Placement.newBuilder().setResidence(Residence.RESIDENCE_RESIDENT))
                .build();
        Change.Builder change = Change.newBuilder().setHeader(resident);
        List<ForeignRecord> records = List.of(createCopy("eu", foreignAttempt, Residence.RESIDENCE_STAGING));

        new CustomerResolver("us", resident, records, INCARNATION, 0, change).resolve(false);

        assertThat(change.getHeader().getPlacement().getAttempt()).isGreaterThan(foreignAttempt);
    }

    /** The jurisdiction of such a copy sends no claim, and erases it once its move is aborted. */
    @Test
    void recordsAreKeptBesideRestoredCopyOfLaterMoveWithSameVersion() {
        CustomerHeader resident = CustomerHeader.newBuilder()
                .setPlacement(Placement.newBuilder().setResidence(Residence.RESIDENCE_RESIDENT))
                .build();
        Change.Builder change = Change.newBuilder().setHeader(resident);
        ForeignRecord copy = createPreparedCopy("eu", 3);
        List<ForeignRecord> records = List.of(new ForeignRecord(
                "eu",
                copy.location(),
                copy.summary().toBuilder().setReconciling(true).build()));

        assertThat(new CustomerResolver("us", resident, records, INCARNATION, 0, change).resolve(false))
                .isEqualTo(CustomerResolver.Outcome.UNCHANGED);
        assertThat(change.getClear()).isFalse();
    }

    private static CustomerHeader createPreparedHeader() {
        return CustomerHeader.newBuilder()
                .setGeneration(1)
                .setPlacement(Placement.newBuilder()
                        .setResidence(Residence.RESIDENCE_PREPARED)
                        .setHintJurisdiction("eu"))
                .build();
    }

    private static ForeignRecord createPreparedCopy(String jurisdiction, int attempt) {
        return createCopy(jurisdiction, attempt, Residence.RESIDENCE_PREPARED);
    }

    private static ForeignRecord createCopy(String jurisdiction, int attempt, Residence residence) {
        CustomerSummary summary = CustomerSummary.newBuilder()
                .setResidence(residence)
                .setGeneration(attempt)
                .build();
        return new ForeignRecord(jurisdiction, new Location(attempt - 1, "us"), summary);
    }

    /** The restored log of {@code us} ends with a commit of move 1 to {@code eu}, which the lost history discarded. */
    private static Placement resolvePlacement(ForeignRecord... records) {
        return resolvePlacement("eu", records);
    }

    /** An empty {@code destination} makes move 1 an erasure. */
    private static Placement resolvePlacement(String destination, ForeignRecord... records) {
        return resolvePlacement(destination, false, records);
    }

    private static Placement resolvePlacement(String destination, boolean wasErased, ForeignRecord... records) {
        Move move = Move.newBuilder()
                .setAttempt(1)
                .setDestinationJurisdiction(destination)
                .build();
        CustomerHeader restored = Moves.commit(Change.newBuilder(), Placement.getDefaultInstance(), move)
                .getHeader();
        Change.Builder change = Change.newBuilder().setHeader(restored);
        new CustomerResolver("us", restored, List.of(records), INCARNATION, 0, change).resolve(wasErased);
        return change.getHeader().getPlacement();
    }
}
