package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawElement;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.SplittableRandom;

/** Draws well-formed messages with arbitrary fields, and damages encoded ones. */
final class RandomMessages {
    private static final List<Long> NUMBERS = List.of(
            0L,
            1L,
            1L,
            2L,
            3L,
            -1L,
            (long) Integer.MAX_VALUE,
            (long) Integer.MIN_VALUE,
            Long.MAX_VALUE,
            Long.MIN_VALUE);
    private static final List<String> STRINGS = List.of("", "eu", "us", "eu:name", "eu:", "\n\u00e9");
    private static final List<Integer> BYTE_COUNTS = List.of(0, 1, 1, 2, 2, 20, 513, 70_000);

    private RandomMessages() {}

    static <B extends Message.Builder> B fillFields(B builder, SplittableRandom random) {
        List<FieldDescriptor> fields = builder.getDescriptorForType().getFields();
        for (int count = fields.isEmpty() ? 0 : random.nextInt(fields.size() + 2); count > 0; count--) {
            FieldDescriptor field = drawElement(random, fields);
            if (field.isRepeated()) {
                builder.addRepeatedField(field, drawValue(builder, field, random));
            } else {
                builder.setField(field, drawValue(builder, field, random));
            }
        }
        return builder;
    }

    /** Cuts {@code bytes} short or changes one of them. */
    static ByteString damageBytes(ByteString bytes, SplittableRandom random) {
        if (bytes.isEmpty() || random.nextBoolean()) {
            return bytes.substring(0, random.nextInt(bytes.size() + 1));
        }
        byte[] damaged = bytes.toByteArray();
        damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
        return ByteString.copyFrom(damaged);
    }

    private static Object drawValue(Message.Builder parent, FieldDescriptor field, SplittableRandom random) {
        return switch (field.getJavaType()) {
            case INT -> drawElement(random, NUMBERS).intValue();
            case LONG -> drawElement(random, NUMBERS);
            case BOOLEAN -> random.nextBoolean();
            case STRING -> drawElement(random, STRINGS);
            case BYTE_STRING -> ByteString.copyFromUtf8("1".repeat(drawElement(random, BYTE_COUNTS)));
            case ENUM ->
                field.getEnumType()
                        .findValueByNumberCreatingIfUnknown(
                                random.nextInt(field.getEnumType().getValues().size() + 1));
            case MESSAGE -> fillFields(parent.newBuilderForField(field), random).build();
            case FLOAT -> Float.intBitsToFloat(random.nextInt());
            case DOUBLE -> Double.longBitsToDouble(random.nextLong());
        };
    }
}
