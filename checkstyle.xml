<?xml version="1.0" encoding="UTF-8"?>
<!DOCTYPE module PUBLIC "-//Checkstyle//DTD Checkstyle Configuration 1.3//EN"
    "https://checkstyle.org/dtds/configuration_1_3.dtd">
<!-- Naming and structure rules. Spotless checks layout, and Error Prone checks for bug patterns. -->
<module name="Checker">
  <module name="FileLength">
    <property name="max" value="800"/>
  </module>
  <module name="RegexpSingleline">
    <property name="id" value="sharedThreads"/>
    <property name="format" value="\.(delayedExecutor|orTimeout|completeOnTimeout|commonPool|parallelStream)\("/>
    <property name="message" value="An application can block the JVM's shared threads, so the client uses TimerThread."/>
  </module>
  <module name="SuppressionSingleFilter">
    <property name="id" value="sharedThreads"/>
    <property name="files" value="^(?!.*/(protocol|transport|client-core)/src/main/)"/>
  </module>
  <module name="TreeWalker">
    <module name="PackageName"/>
    <module name="TypeName"/>
    <module name="MethodName"/>
    <module name="MemberName"/>
    <module name="ParameterName"/>
    <module name="RecordComponentName"/>
    <module name="OuterTypeFilename"/>
    <module name="AvoidStarImport"/>
    <module name="IllegalImport"/>
    <module name="ModifierOrder"/>
    <module name="NeedBraces"/>
    <module name="EmptyStatement"/>
    <module name="EmptyCatchBlock"/>
    <module name="EqualsHashCode"/>
    <module name="StringLiteralEquality"/>
    <module name="SimplifyBooleanExpression"/>
    <module name="FallThrough"/>
    <module name="UpperEll"/>
    <module name="MethodLength">
      <property name="max" value="120"/>
    </module>
    <module name="MatchXpath">
      <property name="query" value="//ANNOTATION[./IDENT[@text='ExpectedToFail'] and not(.//IDENT[@text='KnownBugException'])]"/>
      <message key="matchxpath.match" value="@ExpectedToFail needs withExceptions = KnownBugException.class."/>
    </module>
    <module name="TodoComment">
      <property name="format" value="\b(TODO|FIXME)\b"/>
    </module>
  </module>
</module>
