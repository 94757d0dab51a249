package io.domicile.testing.simulation;

import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/** Follows references through the objects of the core, and through arrays and collections. */
final class HeapSearch {
    private record Reference(Object target, String path) {}

    private HeapSearch() {}

    /** Returns the names of the fields that lead from {@code root} to an instance of {@code type}. */
    static Optional<String> findPath(Object root, Class<?> type) {
        return findReference(root, type).map(Reference::path);
    }

    static <T> Optional<T> findInstance(Object root, Class<T> type) {
        return findReference(root, type).map(Reference::target).map(type::cast);
    }

    private static Optional<Reference> findReference(Object root, Class<?> type) {
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        ArrayDeque<Reference> queue = new ArrayDeque<>(List.of(new Reference(root, "root")));
        while (!queue.isEmpty()) {
            Reference reference = queue.remove();
            if (type.isInstance(reference.target)) {
                return Optional.of(reference);
            }
            visitChildren(reference.target, (name, child) -> {
                if (child != null && visited.add(child)) {
                    queue.add(new Reference(child, reference.path + "." + name));
                }
            });
        }
        return Optional.empty();
    }

    private static void visitChildren(Object parent, BiConsumer<String, Object> visitor) {
        switch (parent) {
            case Object[] array -> Arrays.stream(array).forEach(element -> visitor.accept("element", element));
            case Collection<?> collection -> collection.forEach(element -> visitor.accept("element", element));
            case Map<?, ?> map ->
                map.forEach((key, value) -> {
                    visitor.accept("key", key);
                    visitor.accept("value", value);
                });
            default -> visitFields(parent, visitor);
        }
    }

    private static void visitFields(Object parent, BiConsumer<String, Object> visitor) {
        for (Class<?> type = parent.getClass();
                type.getName().startsWith("io.domicile.core.");
                type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                field.setAccessible(true);
                try {
                    visitor.accept(field.getName(), field.get(parent));
                } catch (IllegalAccessException e) {
                    throw new IllegalStateException("cannot read " + field, e);
                }
            }
        }
    }
}
