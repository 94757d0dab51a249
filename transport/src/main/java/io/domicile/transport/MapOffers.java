package io.domicile.transport;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Json;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.MapOffer;
import io.domicile.protocol.wire.NodeFeatures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Encodes and checks the maps that two nodes exchange. */
final class MapOffers {
    private static final ObjectMapper MAPPER = Json.createMapper();

    private MapOffers() {}

    /** Returns the versions of {@code topology}, and the maps that are newer than {@code receiverVersions}. */
    static MapOffer createOffer(
            Topology topology, Identity sender, Identity receiver, Map<String, Long> receiverVersions) {
        MapOffer.Builder offer = MapOffer.newBuilder();
        for (Topology.Jurisdiction map : topology.jurisdictions()) {
            offer.putVersions(map.name(), map.version());
            if (canSupply(sender, receiver, map)
                    && map.version() > receiverVersions.getOrDefault(map.name(), Long.MAX_VALUE)) {
                offer.addMapsJson(MAPPER.valueToTree(map).toString());
            }
        }
        return offer.build();
    }

    static MapOffer createReply(Topology topology, Identity sender, Identity receiver, MapOffer request) {
        MapOffer.Builder reply = createOffer(topology, sender, receiver, request.getVersionsMap()).toBuilder();
        if (request.getRequestsRevokedUsers()) {
            topology.findJurisdiction(receiver.jurisdiction())
                    .ifPresent(map -> reply.addAllRevokedUsers(Topology.User.encodeAll(map.revokedUsers()))
                            .addAllRemovedNodes(Topology.User.encodeAll(listRemovedNodes(map))));
        }
        return reply.build();
    }

    /** Returns the maps of {@code offer}, unless one is malformed or {@code sender} may not supply it. */
    static List<Topology.Jurisdiction> parseMaps(MapOffer offer, Identity sender, Identity receiver)
            throws HandshakeException {
        List<Topology.Jurisdiction> maps = new ArrayList<>();
        for (String json : offer.getMapsJsonList()) {
            Topology.Jurisdiction map;
            try {
                map = MAPPER.readValue(json, Topology.Jurisdiction.class);
            } catch (JsonProcessingException e) {
                throw new HandshakeException("node " + sender.name() + " supplied a malformed map");
            }
            if (map == null || !canSupply(sender, receiver, map)) {
                throw new HandshakeException(
                        "node " + sender.name() + " may supply only the map of " + sender.jurisdiction());
            }
            maps.add(map);
        }
        return maps;
    }

    /** Returns the features of the node with {@code identity}. */
    static NodeFeatures encodeFeatures(Topology topology, Identity identity) {
        return getFeatures(topology, identity).encode(FeatureSet.getSupported(topology));
    }

    static FeatureState getFeatures(Topology topology, Identity identity) {
        return topology.findJurisdiction(identity.jurisdiction()).orElseThrow().features();
    }

    /** Lists the revoked users of {@code reply}, and its removed nodes that {@code topology} has lost. */
    static List<Topology.User> listRevocations(MapOffer reply, Topology topology) {
        List<Topology.User> users = new ArrayList<>(Topology.User.decodeAll(reply.getRevokedUsersList()));
        Topology.User.decodeAll(reply.getRemovedNodesList()).stream()
                .filter(node -> topology.findNode(node.name()).isEmpty())
                .forEach(users::add);
        return users;
    }

    private static List<Topology.User> listRemovedNodes(Topology.Jurisdiction map) {
        return map.regions().stream()
                .flatMap(region -> region.nodes().stream()
                        .filter(node -> node.state() == Topology.NodeState.REMOVED)
                        .map(node -> new Topology.User(region.name(), node.name())))
                .toList();
    }

    private static boolean canSupply(Identity sender, Identity receiver, Topology.Jurisdiction map) {
        return sender.jurisdiction().equals(receiver.jurisdiction())
                || sender.jurisdiction().equals(map.name());
    }
}
