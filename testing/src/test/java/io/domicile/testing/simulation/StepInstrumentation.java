package io.domicile.testing.simulation;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Rewrites one method so that it reports to {@link StepWork}: its loops, arrays and streams, and its library calls that
 * visit a whole collection. So new code is counted without a counter of its own.
 */
final class StepInstrumentation implements CodeTransform {
    private static final ClassDesc STEP_WORK = ClassDesc.of(StepWork.class.getName());
    private static final ClassDesc STREAM = ClassDesc.of(Stream.class.getName());

    /** The methods that delimit steps, and the methods of {@link StepWork} that they call first. */
    private static final Map<String, String> BOUNDARIES = Map.of(
            "io.domicile.testing.simulation.Machine.beginShardTask",
            "beginTask",
            "io.domicile.testing.simulation.Machine.endShardTask",
            "endTask",
            "io.domicile.core.Shard.start",
            "exemptStep",
            "io.domicile.core.Shard.flush",
            "beginStep",
            "io.domicile.core.runtime.LoopScheduler.runNextStep",
            "beginStep");

    /** They use a hash table whose fixed maximum size is above the limit of a step. */
    private static final Set<String> EXEMPT_METHODS = Set.of("io.domicile.core.move.Eraser.receiveRequest");

    private static final Set<String> RECEIVER_VISITORS =
            Set.of("forEach", "removeIf", "removeAll", "retainAll", "replaceAll", "sort", "clear", "toArray");
    private static final Set<String> ARGUMENT_VISITORS = Set.of("<init>", "copyOf", "addAll", "putAll", "sort");
    private static final Set<String> INSERTIONS =
            Set.of("add", "addTo", "put", "putIfAbsent", "computeIfAbsent", "merge");

    private final String methodName;
    private final Set<Label> passedLabels = new HashSet<>();
    private int siteCount;

    private StepInstrumentation(String methodName) {
        this.methodName = methodName;
    }

    static boolean isProductClass(String className) {
        return className.startsWith("io.domicile.core.") || className.startsWith("io.domicile.storage.");
    }

    static byte[] instrumentClass(String className, byte[] classFile) {
        if (!isProductClass(className) && !className.equals(Machine.class.getName())) {
            return classFile;
        }
        return ClassFile.of().transformClass(ClassFile.of().parse(classFile), (builder, element) -> {
            if (element instanceof MethodModel method
                    && !method.methodName().equalsString("<clinit>")
                    && !EXEMPT_METHODS.contains(
                            className + "." + method.methodName().stringValue())) {
                String methodName = className + "." + method.methodName().stringValue();
                builder.transformMethod(
                        method,
                        MethodTransform.transformingCode(
                                CodeTransform.ofStateful(() -> new StepInstrumentation(methodName))));
            } else {
                builder.with(element);
            }
        });
    }

    @Override
    public void atStart(CodeBuilder code) {
        if (BOUNDARIES.containsKey(methodName)) {
            code.invokestatic(STEP_WORK, BOUNDARIES.get(methodName), MTD_void);
        } else if (methodName.contains(".lambda$")) {
            // The loop that calls it may be in a library.
            callCounter(code, "countIteration", CD_void);
        }
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        switch (element) {
            case LabelTarget target -> passedLabels.add(target.label());
            case BranchInstruction branch
            when passedLabels.contains(branch.target()) -> callCounter(code, "countIteration", CD_void);
            case InvokeInstruction call
            when call.name().equalsString("arraycopy") -> callCounter(code.dup(), "countBytes", CD_void, CD_int);
            case InvokeInstruction call when isCollectionCall(call) -> countOperands(code, call);
            default -> {}
        }
        code.with(element);
        switch (element) {
            case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
                countTopOperand(code, "countElements");
            case InvokeInstruction call
            when call.owner().asInternalName().startsWith("java/util/")
                    && call.typeSymbol().returnType().isArray() -> countTopOperand(code, "countElements");
            case InvokeInstruction call
            when isCollectionCall(call)
                    && call.name().equalsString("stream")
                    && call.typeSymbol().returnType().equals(STREAM) ->
                callCounter(code, "countStream", STREAM, STREAM);
            default -> {}
        }
    }

    private static boolean isCollectionCall(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        return owner.startsWith("java/util/") || owner.startsWith("it/unimi/");
    }

    private void countOperands(CodeBuilder code, InvokeInstruction call) {
        String name = call.name().stringValue();
        List<ClassDesc> parameters = call.typeSymbol().parameterList();
        if (ARGUMENT_VISITORS.contains(name)
                && !parameters.isEmpty()
                && !parameters.getLast().isPrimitive()) {
            countTopOperand(code, "countElements");
        }
        if (call.opcode() != Opcode.INVOKESTATIC && (RECEIVER_VISITORS.contains(name) || INSERTIONS.contains(name))) {
            List<LoadInstruction> argumentLoads = new ArrayList<>();
            for (ClassDesc parameter : parameters.reversed()) {
                TypeKind kind = TypeKind.from(parameter).asLoadable();
                int slot = code.allocateLocal(kind);
                code.storeLocal(kind, slot);
                argumentLoads.addFirst(LoadInstruction.of(kind, slot));
            }
            countTopOperand(code, INSERTIONS.contains(name) ? "countRehash" : "countElements");
            argumentLoads.forEach(code::with);
        }
    }

    private void countTopOperand(CodeBuilder code, String counterName) {
        callCounter(code.dup(), counterName, CD_void, CD_Object);
    }

    /** Calls a method of {@link StepWork} with {@code operands} from the stack, and the name of a new site. */
    private void callCounter(CodeBuilder code, String counterName, ClassDesc returnType, ClassDesc... operands) {
        code.loadConstant(methodName + "#" + siteCount++)
                .invokestatic(
                        STEP_WORK,
                        counterName,
                        MethodTypeDesc.of(returnType, operands).insertParameterTypes(operands.length, CD_String));
    }
}
