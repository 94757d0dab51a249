package io.domicile.server.json;

import io.domicile.client.Hold;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON form of a legal hold. */
public record HoldJson(String name, boolean blocksMove) {
    /** The body of a request that puts a hold. */
    @RefusesNull
    public record OptionsJson(@Nullable Boolean blocksMove) {}

    /** The holds of one customer. */
    public record ListJson(List<HoldJson> holds) {
        public static ListJson of(List<Hold> holds) {
            return new ListJson(holds.stream().map(HoldJson::of).toList());
        }
    }

    public static HoldJson of(Hold hold) {
        return new HoldJson(hold.name(), hold.blocksMove());
    }

    /** Omits the name, which is contents. */
    @Override
    public String toString() {
        return "HoldJson[blocksMove=" + blocksMove + "]";
    }
}
