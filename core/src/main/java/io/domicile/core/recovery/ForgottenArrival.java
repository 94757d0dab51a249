package io.domicile.core.recovery;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A newest {@code location} that only restored headers show: an earlier recovery of the jurisdiction that it names saw none
 * of them. That jurisdiction will never act as the home, so {@code replacementHome}, which has such a header, does.
 */
record ForgottenArrival(Location location, String replacementHome) {
    /**
     * Returns null unless the newest location is unknown to its own jurisdiction, and a header of {@code jurisdiction} or of
     * one of {@code unreconciledJurisdictions} has it. Every recovery that sees these headers selects the same replacement.
     */
    static @Nullable ForgottenArrival find(
            String jurisdiction,
            @Nullable Location local,
            List<ForeignRecord> records,
            List<String> unreconciledJurisdictions,
            Set<String> recoveredJurisdictions) {
        Map<String, Location> locations = new TreeMap<>();
        records.forEach(record -> locations.put(record.jurisdiction(), record.location()));
        if (local != null) {
            locations.put(jurisdiction, local);
        }
        Location newest = locations.values().stream()
                .max(Comparator.comparingInt(Location::attempt))
                .orElse(null);
        if (newest == null
                || !recoveredJurisdictions.contains(newest.jurisdiction())
                || !isUnknown(newest, records)
                || records.stream().anyMatch(ForeignRecord::isServingHome)
                || locations.values().stream()
                        .anyMatch(other -> other.attempt() == newest.attempt() && !other.equals(newest))) {
            return null;
        }
        return locations.entrySet().stream()
                .filter(entry -> entry.getValue().equals(newest))
                .map(Map.Entry::getKey)
                .filter(name -> name.equals(jurisdiction) || unreconciledJurisdictions.contains(name))
                .findFirst()
                .map(name -> new ForgottenArrival(newest, name))
                .orElse(null);
    }

    /** Returns whether the jurisdiction of {@code location} has no trace of its attempt or a later one. */
    static boolean isUnknown(Location location, List<ForeignRecord> records) {
        return records.stream()
                .noneMatch(record -> record.jurisdiction().equals(location.jurisdiction())
                        && !record.location().isReservation()
                        && record.getHighestAttempt() >= location.attempt());
    }

    Location replaceLocation(Location other) {
        return other.equals(location) ? new Location(location.attempt(), replacementHome) : other;
    }

    List<ForeignRecord> replaceLocations(List<ForeignRecord> records) {
        return records.stream()
                .map(record ->
                        new ForeignRecord(record.jurisdiction(), replaceLocation(record.location()), record.summary()))
                .toList();
    }
}
