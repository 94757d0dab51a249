package io.domicile.server.json;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a request document, in which an optional field may be absent but not null. A null usually comes from an unset
 * variable, and reading {@code "min": null} as absent would drop the caller's condition.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface RefusesNull {
    /** The paths of the fields in which a null means that the field is absent. */
    String[] except() default {};
}
