package io.domicile.server.json;

import io.domicile.client.Placement;

/** The JSON form of a customer's placement. */
public record PlacementJson(String jurisdiction, String home, long epoch, boolean pinned) {
    public static PlacementJson of(Placement placement) {
        return new PlacementJson(placement.jurisdiction(), placement.home(), placement.epoch(), placement.pinned());
    }
}
