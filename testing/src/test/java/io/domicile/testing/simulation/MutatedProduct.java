package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.simulation.Environment.TraceLevel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.platform.commons.support.ReflectionSupport;

/** Compiles a class with a planted bug, and loads a separate copy of the simulator that uses it. */
public final class MutatedProduct extends ClassLoader {
    private static final List<String> RELOADED_PACKAGES = List.of(
            "io.domicile.core.",
            "io.domicile.client.",
            "io.domicile.cli.",
            "io.domicile.server.",
            "io.domicile.storage.segment.",
            "io.domicile.storage.wal.",
            "io.domicile.testing.simulation.");

    /** Runs a seed, and returns the violated invariant's name, another failure's description, or an empty string. */
    static final class SeedRunner implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return switch (Simulation.runSeed(seed, TraceLevel.NONE, System.out).failure()) {
                case null -> "";
                case InvariantViolation violation -> violation.getInvariant().name();
                case Throwable other -> other.toString();
            };
        }
    }

    private final Path classDirectory;
    private final BiFunction<String, byte[], byte[]> transformer;

    private MutatedProduct(Path classDirectory, BiFunction<String, byte[], byte[]> transformer) {
        super(MutatedProduct.class.getClassLoader());
        this.classDirectory = classDirectory;
        this.transformer = transformer;
    }

    /** Returns a {@link SeedRunner} of the product with {@code bug}. It needs {@code workDirectory} while it runs. */
    static LongFunction<String> createSeedRunner(PlantedBug bug, Path workDirectory)
            throws IOException, ReflectiveOperationException {
        return createRunner(SeedRunner.class, bug.edits, workDirectory);
    }

    /** Returns an instance of {@code runnerClass} that uses the product with {@code edits}. */
    static LongFunction<String> createRunner(
            Class<? extends LongFunction<String>> runnerClass, List<PlantedBug.Edit> edits, Path workDirectory)
            throws IOException, ReflectiveOperationException {
        return createRunner(runnerClass, edits, workDirectory, (_, classFile) -> classFile);
    }

    /** {@code transformer} receives the name and the file of each reloaded class. */
    @SuppressWarnings("unchecked") // The reloaded class is a LongFunction<String>, but not this loader's runnerClass.
    static LongFunction<String> createRunner(
            Class<? extends LongFunction<String>> runnerClass,
            List<PlantedBug.Edit> edits,
            Path workDirectory,
            BiFunction<String, byte[], byte[]> transformer)
            throws IOException, ReflectiveOperationException {
        for (PlantedBug.Edit edit : edits) {
            compileEdit(edit, workDirectory);
        }
        Constructor<?> constructor = new MutatedProduct(workDirectory, transformer)
                .loadClass(runnerClass.getName())
                .getDeclaredConstructor();
        constructor.setAccessible(true);
        return (LongFunction<String>) constructor.newInstance();
    }

    /** Returns an action that runs a test method without parameters on the product with {@code edits}. */
    static ThrowingCallable loadTestMethod(
            Class<?> testClass, String methodName, Path workDirectory, PlantedBug.Edit... edits)
            throws IOException, ClassNotFoundException {
        for (PlantedBug.Edit edit : edits) {
            compileEdit(edit, workDirectory);
        }
        Class<?> reloaded =
                new MutatedProduct(workDirectory, (_, classFile) -> classFile).loadClass(testClass.getName());
        Method method = ReflectionSupport.findMethod(reloaded, methodName).orElseThrow();
        return () -> ReflectionSupport.invokeMethod(method, ReflectionSupport.newInstance(reloaded));
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (RELOADED_PACKAGES.stream().noneMatch(name::startsWith)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        return loaded != null ? loaded : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String resource = name.replace('.', '/') + ".class";
        Path mutatedFile = classDirectory.resolve(resource);
        try (InputStream input =
                Files.exists(mutatedFile) ? Files.newInputStream(mutatedFile) : getResourceAsStream(resource)) {
            if (input == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = transformer.apply(name, input.readAllBytes());
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    /** Compiles the class with one {@link PlantedBug.Edit} into {@code classDirectory}, for the class path of another process. */
    public static void compileEdit(String className, String originalText, String replacementText, Path classDirectory)
            throws IOException {
        compileEdit(new PlantedBug.Edit(className, originalText, replacementText), classDirectory);
    }

    private static void compileEdit(PlantedBug.Edit edit, Path workDirectory) throws IOException {
        String module = edit.className().substring(0, edit.className().indexOf('.'));
        String moduleDirectory = module.equals("client") ? "client-core" : module;
        Path sourceFile = Path.of(System.getProperty("domicile.home"), moduleDirectory, "src/main/java/io/domicile")
                .resolve(edit.className().replace('.', '/') + ".java");
        String[] parts = Files.readString(sourceFile).split(createPattern(edit.originalText()), -1);
        assertThat(parts.length - 1)
                .as("occurrences of '%s' in %s; update PlantedBug", edit.originalText(), sourceFile)
                .isEqualTo(1);
        Path mutatedFile = workDirectory.resolve(sourceFile.getFileName());
        Files.writeString(mutatedFile, String.join(edit.replacementText(), parts));
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(null, errors, errors, "-proc:none", "-d", workDirectory.toString(), mutatedFile.toString());
        assertThat(exitCode).as("compiler output: %s", errors).isZero();
    }

    private static String createPattern(String text) {
        return Arrays.stream(text.replace(" ", "").split(""))
                .map(Pattern::quote)
                .collect(Collectors.joining("\\s*"));
    }
}
