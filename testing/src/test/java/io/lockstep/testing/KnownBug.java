package io.lockstep.testing;

import com.google.common.base.CharMatcher;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks the last assertion of a test as expected to fail, because of a bug that the README lists. That failure reports
 * the test as skipped. Every other failure, and any before the mark, fails the test.
 */
public final class KnownBug implements InvocationInterceptor {
    private String symptom;
    private boolean isDeterministic;

    /** Requires the rest of the test to throw an {@link AssertionError} whose message contains {@code symptom}. */
    public void expectFailure(String symptom) {
        this.symptom = symptom;
        isDeterministic = true;
    }

    /** Like {@link #expectFailure}, but the test may also pass. */
    public void expectIntermittentFailure(String symptom) {
        this.symptom = symptom;
        isDeterministic = false;
    }

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        runTest(invocation);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        runTest(invocation);
    }

    void runTest(Invocation<Void> test) throws Throwable {
        symptom = null;
        try {
            test.proceed();
        } catch (AssertionError failure) {
            String message = CharMatcher.whitespace().trimAndCollapseFrom(String.valueOf(failure.getMessage()), ' ');
            if (symptom == null || !message.contains(symptom)) {
                throw failure;
            }
            throw new TestAbortedException("known bug: " + message, failure);
        }
        if (symptom != null && isDeterministic) {
            throw new AssertionError("the test passed, although it expects a failure with symptom '" + symptom
                    + "'. If the bug is fixed, remove the call of expectFailure and the bug's line in README.md");
        }
    }
}
